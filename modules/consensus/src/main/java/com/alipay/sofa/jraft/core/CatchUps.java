package com.alipay.sofa.jraft.core;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/**
 * Works around a limit of SOFAJRaft 1.4.1: it refuses to transfer leadership while a new voter
 * catches up, and has no call that cancels the catch-up.
 */
public final class CatchUps {
  private CatchUps() {}

  /**
   * Fails a membership change that has appended nothing yet with {@code ECATCHUP}, as the library
   * does when the new voter stops answering. A change at a later stage continues.
   */
  public static void cancelCatchUp(NodeImpl node) {
    node.writeLock.lock();
    try {
      Object change = readField(node, "confCtx");
      if (readField(change, "stage").toString().equals("STAGE_CATCHING_UP")) {
        Method reset = change.getClass().getDeclaredMethod("reset", Status.class);
        reset.setAccessible(true);
        reset.invoke(change, new Status(RaftError.ECATCHUP, "leadership is being transferred"));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("SOFAJRaft's ConfigurationCtx has changed", e);
    } finally {
      node.writeLock.unlock();
    }
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
