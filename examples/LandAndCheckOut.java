import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.client.PitonClient;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Lands a file, then checks out its directory at main's tip. With PITON_URL and PITON_TOKEN set:
 *
 * <pre>
 * java --enable-native-access=ALL-UNNAMED -cp 'target/sdk/lib/*' examples/LandAndCheckOut.java DIR
 * </pre>
 */
public final class LandAndCheckOut {
  public static void main(String[] arguments) {
    try (PitonClient client =
        PitonClient.connect(System.getenv("PITON_URL"), System.getenv("PITON_TOKEN"))) {
      String idempotencyKey = UUID.randomUUID().toString();
      Change change =
          Change.of(
              client.readMain().changeset(),
              "Example <example@example.com>",
              "Add a note",
              List.of(FileEdit.writeText("notes/latest.txt", idempotencyKey + "\n")));
      switch (client.land(client.getCaller(), new LandRequest.OfChange(idempotencyKey, change))) {
        case LandResult.Landed landed -> System.out.println(landed.changeset());
        case LandResult.Conflict conflict ->
            throw new IllegalStateException("conflict in " + conflict.paths());
        // Sending the same request again, with the same key, settles the outcome.
        case LandResult.Unknown unknown -> throw new IllegalStateException(unknown.reason());
      }
      Checkout.checkOut(
          client,
          new CheckoutRequest(
              Path.of(arguments[0]).toAbsolutePath(),
              List.of(RepositoryPath.of("notes")),
              Revision.main(),
              /* discardsLocalData= */ false,
              Path.of("").toAbsolutePath()));
    }
  }
}
