package dev.piton.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The form of an object in the response to a fetch and on a cache's disk: a tag, which is the code
 * of its kind, its digest, the length of its encoding in 4 bytes, and the encoding.
 */
public final class ObjectFrames {
  public static final int HEADER_BYTES = ObjectId.KEY_BYTES + Integer.BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** A sink that can take the objects of a fetch without a call for each. */
  public interface Sink extends Consumer<StoredObject> {
    /**
     * The first {@code length} bytes are one or more whole frames. The caller reuses the array once
     * this has returned normally.
     */
    void acceptFrames(byte[] frames, int length);
  }

  private ObjectFrames() {}

  public static void writeHeader(
      int tag, Digest digest, int payloadBytes, byte[] output, int offset) {
    output[offset] = (byte) tag;
    digest.writeTo(output, offset + 1);
    INTS.set(output, offset + ObjectId.KEY_BYTES, payloadBytes);
  }

  public static void writeFrame(StoredObject object, byte[] output, int offset) {
    byte[] payload = object.encoded();
    writeHeader(object.id().kind().getCode(), object.id().digest(), payload.length, output, offset);
    System.arraycopy(payload, 0, output, offset + HEADER_BYTES, payload.length);
  }

  /** Returns whether the frame at {@code offset} has {@code tag} and {@code digest}. */
  public static boolean hasKey(byte[] frames, int offset, int tag, Digest digest) {
    return frames[offset] == (byte) tag && Digest.fromBytes(frames, offset + 1).equals(digest);
  }

  public static byte[] copyPayload(byte[] frames, int offset) {
    return Arrays.copyOfRange(frames, offset + HEADER_BYTES, findEnd(frames, offset));
  }

  public static int countFrames(byte[] frames, int length) {
    int count = 0;
    for (int offset = 0; offset < length; offset = findEnd(frames, offset)) {
      count++;
    }
    return count;
  }

  /** Passes whole {@code frames} to {@code sink}, as they are if it is a {@link Sink}. */
  public static void sendFrames(byte[] frames, int length, Consumer<StoredObject> sink) {
    if (sink instanceof Sink frameSink) {
      frameSink.acceptFrames(frames, length);
      return;
    }
    for (int offset = 0; offset < length; offset = findEnd(frames, offset)) {
      sink.accept(new StoredObject(ObjectId.fromKey(frames, offset), copyPayload(frames, offset)));
    }
  }

  /** Returns the offset of the frame after the one at {@code offset}. */
  public static int findEnd(byte[] frames, int offset) {
    return offset + HEADER_BYTES + (int) INTS.get(frames, offset + ObjectId.KEY_BYTES);
  }
}
