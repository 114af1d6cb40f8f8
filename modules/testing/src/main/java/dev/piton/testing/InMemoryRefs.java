package dev.piton.testing;

import dev.piton.api.Ref;
import dev.piton.api.RefService;
import dev.piton.api.ServiceRegistry;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Names that never move: this repository has no changesets on branches. Thread-safe. */
final class InMemoryRefs {
  private final List<Ref> refs = new ArrayList<>();

  void addHandlers(ServiceRegistry registry) {
    registry.addHandler(RefService.CREATE, (_, creation) -> createRef(creation));
    registry.addHandler(
        RefService.FIND,
        (_, name) -> streamRefs().filter(ref -> ref.name().equals(name)).findFirst());
    registry.addHandler(
        RefService.LIST,
        (_, query) ->
            streamRefs()
                .filter(ref -> ref.name().toGitName().startsWith(query.prefix()))
                .filter(ref -> query.after() == null || ref.name().compareTo(query.after()) > 0)
                .sorted(Comparator.comparing(Ref::name))
                .limit(query.limit())
                .toList());
    registry.addHandler(
        RefService.LIST_CHANGES,
        (_, version) -> streamRefs().skip(version).limit(RefService.MAX_PAGE_SIZE).toList());
    registry.addHandler(
        RefService.IMPORT,
        (_, _) -> {
          throw PitonException.invalidRequest("this repository has no changesets on branches");
        });
  }

  synchronized long getVersion() {
    return refs.size();
  }

  private synchronized Ref createRef(RefService.Creation creation) {
    if (streamRefs().anyMatch(ref -> ref.name().equals(creation.name()))) {
      throw new PitonException(ErrorCode.CONFLICT, creation.name().describe() + " already exists");
    }
    refs.add(
        new Ref(
            creation.name(), creation.changeset(), creation.changeset(), null, refs.size() + 1L));
    return refs.getLast();
  }

  private synchronized Stream<Ref> streamRefs() {
    return List.copyOf(refs).stream();
  }
}
