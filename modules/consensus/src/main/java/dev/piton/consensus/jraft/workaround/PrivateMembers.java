package dev.piton.consensus.jraft.workaround;

import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** Reaches members that SOFAJRaft does not export. A missing one is a {@link LinkageError}. */
final class PrivateMembers {
  private PrivateMembers() {}

  static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read field=" + name + " of " + owner.getClass(), e);
    }
  }

  static void writeField(Object owner, String name, Object value) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot write field=" + name + " of " + owner.getClass(), e);
    }
  }

  static void callMethod(Object owner, String name, Class<?>[] types, Object... arguments) {
    try {
      Method method = owner.getClass().getDeclaredMethod(name, types);
      method.setAccessible(true);
      method.invoke(owner, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call method=" + name + " of " + owner.getClass(), e);
    }
  }
}
