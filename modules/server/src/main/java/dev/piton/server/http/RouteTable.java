package dev.piton.server.http;

import dev.piton.model.PitonException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the route of a request. Immutable. */
final class RouteTable {
  private final Map<String, List<Route>> routesByPath;

  RouteTable(List<Route> routes) {
    routesByPath = routes.stream().collect(Collectors.groupingBy(Route::path));
  }

  /**
   * Throws NOT_FOUND for an unknown path, and INVALID_REQUEST for a method that it does not have.
   */
  Route findRoute(String method, String path) {
    List<Route> routes = routesByPath.get(GitRequests.toRoutePath(path));
    if (routes == null) {
      routes = routesByPath.get(path.substring(0, path.lastIndexOf('/') + 1) + Route.ID_SEGMENT);
    }
    if (routes == null) {
      throw PitonException.notFound(
          "endpoint=" + PitonException.quoteValue(path) + " does not exist");
    }
    String routeMethod = method.equals("HEAD") ? "GET" : method;
    for (Route route : routes) {
      if (route.method().equals(routeMethod)) {
        return route;
      }
    }
    throw PitonException.invalidRequest(
        "method=%s is not one of %s"
            .formatted(
                PitonException.quoteValue(method), routes.stream().map(Route::method).toList()));
  }
}
