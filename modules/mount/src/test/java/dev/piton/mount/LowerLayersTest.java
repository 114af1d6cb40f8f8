package dev.piton.mount;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.ObjectSource;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.model.Changeset;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LowerLayersTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private final Set<ObjectId> cachedIds = new HashSet<>();
  private final LayerPlanner planner = new LayerPlanner(_ -> {});
  private boolean isUpstreamAvailable = true;

  private final ObjectSource cache =
      (wants, sink) ->
          repository.fetch(
              wants,
              object -> {
                if (!cachedIds.contains(object.id())) {
                  RequestContext.getCurrent().beginUpstreamWork();
                  if (!isUpstreamAvailable) {
                    throw PitonException.unavailable("the upstream is down", null);
                  }
                  cachedIds.add(object.id());
                }
                sink.accept(object);
              });
  private final LowerLayers lowerLayers = new LowerLayers(cache);

  private Changeset landVersion(int version) {
    return repository.readChangeset(
        repository
            .landFiles(
                FileEdit.writeText("services/api/main", "version " + version),
                FileEdit.writeText("services/" + version, ""))
            .changeset());
  }

  private List<View> planLayers(Changeset changeset) {
    var _ = cache.readTree(changeset.root());
    return lowerLayers.planLayers(planner, changeset, 100);
  }

  private void cacheFiles(Changeset changeset) {
    cache.loadAhead(
        List.of(new Want.Walk(changeset.root(), PathSelection.ALL, Want.Depth.CONTENT)));
  }

  /** Looks up the path in every layer, as overlayfs does. */
  private void lookUpMain(List<View> layers) {
    TreeFileSystem files = new TreeFileSystem(cache);
    for (View view : layers) {
      Node node = view.toNode();
      for (String name : List.of("services", "api", "main")) {
        node = requireNonNull(files.findChild(Node.ROOT_ID, node, name));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cachedChangesetIsReadableInAnOutage(boolean mountsInOutage) {
    planLayers(landVersion(1));
    Changeset changeset = landVersion(2);
    cacheFiles(changeset);
    isUpstreamAvailable = !mountsInOutage;

    List<View> layers = planLayers(changeset);
    isUpstreamAvailable = false;

    assertThat(layers).hasSize(mountsInOutage ? 1 : 2);
    lookUpMain(layers);
  }

  @Test
  void directoryThatIsNotCachedLoadsNothing() {
    planLayers(landVersion(1));

    assertThat(planLayers(landVersion(2))).hasSize(2);

    assertThat(cachedIds).hasSize(2);
  }

  @Test
  void laterChangesetIsNoLowerLayer() {
    Changeset earlier = landVersion(1);
    planLayers(landVersion(2));

    assertThat(planLayers(earlier)).containsExactly(new View(earlier.root(), null));
  }
}
