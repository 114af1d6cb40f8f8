package dev.piton.git;

import dev.piton.api.Repository;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Lets a test fail a repository's call, or replace its arguments. */
final class FaultyRepository {
  private FaultyRepository() {}

  static Repository wrap(Repository repository, BiConsumer<String, Object[]> interceptor) {
    return wrap(repository, interceptor, result -> result);
  }

  /**
   * Puts {@code replacement} in place of {@code id} in each list of objects that a call returns.
   */
  static Repository replaceObject(Repository repository, ObjectId id, StoredObject replacement) {
    return wrap(
        repository,
        (_, _) -> {},
        result ->
            result instanceof List<?> list
                ? list.stream()
                    .map(element ->
                        element instanceof StoredObject object && object.id().equals(id)
                            ? replacement
                            : element)
                    .toList()
                : result);
  }

  private static Repository wrap(
      Repository repository,
      BiConsumer<String, Object[]> interceptor,
      UnaryOperator<Object> resultMapper) {
    return (Repository)
        Proxy.newProxyInstance(
            Repository.class.getClassLoader(),
            new Class<?>[] {Repository.class},
            (_, method, arguments) -> {
              interceptor.accept(method.getName(), arguments);
              try {
                return resultMapper.apply(method.invoke(repository, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** Fails the request at {@code index} once, with UNAVAILABLE. */
  static Repository failCall(Repository repository, int index, AtomicInteger callCount) {
    return wrap(
        repository,
        (name, _) -> {
          if (!name.equals("parseTree") && callCount.getAndIncrement() == index) {
            throw PitonException.unavailable("injected");
          }
        });
  }

  /** Passes the sink of each fetch through {@code filter}. */
  @SuppressWarnings("unchecked")
  static Repository filterFetches(
      Repository repository, UnaryOperator<Consumer<StoredObject>> filter) {
    return wrap(
        repository,
        (name, arguments) -> {
          if (name.equals("fetch")) {
            arguments[1] = filter.apply((Consumer<StoredObject>) arguments[1]);
          }
        });
  }
}
