package dev.piton.client.protocol;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.model.Codec;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Digest;
import dev.piton.model.ObjectFrames;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/fetch}. The response is a sequence of frames: an object's 33-byte key, its
 * encoded length in 4 bytes and its encoded form. It ends with the byte 0, or with the byte 255, a
 * length and an {@link ErrorBody}.
 */
public final class FetchProtocol {
  public static final String PATH = "/v1/fetch";
  private static final int END_TAG = 0;
  private static final int ERROR_TAG = 0xff;

  /**
   * @param skipCount the number of leading objects to omit. The order is fixed, so any node can
   *     resume a response
   */
  public record Request(List<Want> wants, long skipCount) {
    public static final Codec<Request> CODEC =
        new Codec<>(
            (request, encoder) ->
                encoder.writeList(request.wants(), Want::writeTo).writeVarint(request.skipCount()),
            decoder -> new Request(Want.readWants(decoder), decoder.readVarint()));
  }

  private FetchProtocol() {}

  /**
   * The server side. {@code output} should buffer. A failure before the first object is thrown, so
   * that it can become an error status; a later one ends the response with an error frame.
   */
  public static void serveRequest(Repository repository, Request request, OutputStream output)
      throws IOException {
    ResponseSink sink = new ResponseSink(output);
    try {
      if (request.skipCount() == 0) {
        repository.fetch(request.wants(), sink);
      } else {
        repository.resumeFetch(request.wants(), request.skipCount(), sink);
      }
      output.write(END_TAG);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (PitonException e) {
      if (!sink.hasStarted) {
        throw e;
      }
      output.write(ERROR_TAG);
      Frames.writeFrame(ErrorBody.of(e, null).toBytes(), output);
    }
  }

  private static final class ResponseSink implements ObjectFrames.Sink {
    private final RequestContext context = RequestContext.getCurrent();
    private final byte[] header = new byte[ObjectFrames.HEADER_BYTES];
    private final OutputStream output;
    boolean hasStarted;

    ResponseSink(OutputStream output) {
      this.output = output;
    }

    @Override
    public void accept(StoredObject object) {
      ObjectId id = object.id();
      ObjectFrames.writeHeader(
          id.kind().getCode(), id.digest(), object.encoded().length, header, 0);
      beginFrames(object.encoded().length);
      writeBytes(header, header.length);
      writeBytes(object.encoded(), object.encoded().length);
    }

    @Override
    public void acceptFrames(byte[] frames, int length) {
      beginFrames(length);
      writeBytes(frames, length);
    }

    private void beginFrames(int sizeBytes) {
      if (!hasStarted) {
        context.expectResponseBytes(sizeBytes);
        // A response of one object has no other reservation.
        context.holdMemory(sizeBytes);
        hasStarted = true;
      }
    }

    private void writeBytes(byte[] bytes, int length) {
      try {
        output.write(bytes, 0, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * The client side: returns the next object, unverified, or null at the end. Throws the error of
   * an error frame.
   */
  public static @Nullable StoredObject readObject(InputStream input) throws IOException {
    int tag = input.read();
    if (tag == END_TAG) {
      return null;
    }
    if (tag == ERROR_TAG) {
      PitonException error =
          ErrorBody.parseRejection(Frames.readFrame(input, StoredObject.MAX_ENCODED_BYTES));
      throw error != null
          ? error
          : new CorruptDataException("a fetch ended with a malformed error");
    }
    Digest digest = Digest.fromBytes(Frames.readFully(input, Digest.SIZE_BYTES), 0);
    return new StoredObject(
        ObjectKind.fromCode(tag).createId(digest),
        Frames.readFrame(input, StoredObject.MAX_ENCODED_BYTES));
  }
}
