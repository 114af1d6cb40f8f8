package dev.piton.server;

import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftService;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The SDK repeats a draft whose first response is an error, after the draft was stored. */
class DraftRetryTest {
  private record Attempt(@Nullable String key, ChangesetId base) {}

  private final InMemoryRepository repository = new InMemoryRepository();
  private final List<Attempt> attempts = new CopyOnWriteArrayList<>();

  private <T> T createFailingProxy(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (List.of("createDraft", "stageDraft").contains(method.getName())) {
                attempts.add(
                    new Attempt(
                        ((Caller) arguments[0]).draftKey(), ((Change) arguments[1]).base()));
                if (attempts.size() % 2 == 1) {
                  repository.landFiles(FileEdit.writeText("moved", attempts.toString()));
                  throw PitonException.unavailable("the leader changed");
                }
              }
              return method.getName().equals("getDrafts")
                  ? createFailingProxy(DraftService.class, repository.getDrafts())
                  : method.invoke(target, arguments);
            }));
  }

  private static <T> T createObservingProxy(Class<T> type, T target, Consumer<String> observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              observer.accept(method.getName());
              Object result = method.invoke(target, arguments);
              return result instanceof DraftService drafts
                  ? createObservingProxy(DraftService.class, drafts, observer)
                  : result;
            }));
  }

  /** The node handles the first request after the discard, when its client can send no other. */
  @Test
  void delayedRebaseDoesNotReopenADraftThatWasDiscardedOntoAnother(@TempDir Path directory)
      throws Exception {
    ChangesetId base = repository.landFiles(FileEdit.writeText("f", "base")).changeset();
    try (TestServer server = new TestServer(directory, repository);
        HttpTransport transport = new HttpTransport(SSLContext.getDefault());
        PitonClient client =
            new PitonClient(ClientOptions.of(server.getUrl(), server.token), transport)) {
      Caller caller = client.getCaller();
      List<FileEdit> otherFiles = List.of(FileEdit.writeText("f", "other"));
      ChangesetId draft =
          client.createDraft(
              caller, Change.of(base, AUTHOR, "m", List.of(FileEdit.writeText("f", "draft"))));
      ChangesetId other = client.createDraft(caller, Change.of(base, AUTHOR, "m", otherFiles));
      repository.landFiles(FileEdit.writeText("unrelated", "1"));
      assertThatThrownBy(
              () -> client.rebaseDraft(caller, draft, new Revision.Id(other), otherFiles))
          .hasMessageContaining("changes nothing");

      assertThatThrownBy(() -> client.rebaseDraft(caller, draft, Revision.main()))
          .hasMessageContaining("is closed");
      assertThat(repository.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft())
          .isNull();

      ChangesetId restored =
          client.rebaseDraft(caller, draft, Revision.main(), List.of(), AuthorRights.RESTORE);
      assertThat(repository.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft())
          .isEqualTo(restored);
    }
  }

  @Test
  void attemptsOfOneCallShareTheirKeyAndBase(@TempDir Path directory) throws Exception {
    ChangesetId landed = repository.landFiles(FileEdit.writeText("f", "1")).changeset();
    try (TestServer server =
            new TestServer(directory, createFailingProxy(Repository.class, repository));
        HttpTransport transport = new HttpTransport(SSLContext.getDefault());
        PitonClient client =
            new PitonClient(
                ClientOptions.of(
                    server.getUrl() + ",unix://" + server.config.listeners().socket(),
                    server.token),
                transport)) {
      Caller caller = Caller.ofToken(server.token);

      ChangesetId draft =
          client.createDraft(
              caller, Change.of(landed, AUTHOR, "m", List.of(FileEdit.writeText("f", "2"))));
      client.revertChangeset(caller, landed, Revision.main(), AUTHOR);
      client.rebaseDraft(caller, draft, Revision.main());
    }

    assertThat(attempts).hasSize(6);
    assertThat(attempts.get(5)).isEqualTo(attempts.get(4));
    assertThat(attempts.get(4).key()).isNotNull();
    assertThat(attempts.get(1)).isEqualTo(attempts.get(0));
    assertThat(attempts.get(3)).isEqualTo(attempts.get(2));
    assertThat(attempts.get(0).key()).isNotNull().isNotEqualTo(attempts.get(2).key());
    assertThat(attempts.get(2).key()).isNotNull();
  }
}
