package dev.piton.workspace.files;

import dev.piton.workspace.files.JobChannel.Reply;
import dev.piton.workspace.files.JobChannel.Request;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** A file that a job's process has open. Not thread-safe. */
final class RemoteFile extends OpenFile {
  /** Each read is a round trip, so a small one reads ahead. */
  private static final int READ_BYTES = 256 << 10;

  private final JobChannel channel;
  private final Directory directory;
  private final String name;
  private final int handle;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private boolean isAtEnd;
  private boolean isClosed;

  /** The caller has the job open the file as {@link #getHandle}. */
  RemoteFile(JobChannel channel, Directory directory, String name) {
    this.channel = channel;
    this.directory = directory;
    this.name = name;
    this.handle = channel.allocateHandle();
    channel.setDescriber(handle, _ -> directory.describeChild(name));
  }

  int getHandle() {
    return handle;
  }

  @Override
  public void writeBytes(byte[] bytes) {
    channel.sendData(new Request(JobOperation.WRITE, handle, "", 0, 0, bytes), 0, bytes.length);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    if (!buffer.hasRemaining() && !isAtEnd) {
      Reply reply =
          channel.call(
              new Request(JobOperation.READ, handle, "", 0, READ_BYTES, JobChannel.NO_DATA));
      directory.checkResult("read", name, reply.result());
      buffer = reply.wrapBytes();
      isAtEnd = buffer.remaining() < READ_BYTES;
    }
    int byteCount = Math.min(length, buffer.remaining());
    buffer.get(bytes, offset, byteCount);
    return byteCount == 0 && length > 0 ? -1 : byteCount;
  }

  @Override
  public byte[] readAllBytes() {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    byte[] part = new byte[4096];
    for (int byteCount; (byteCount = read(part, 0, part.length)) > 0; ) {
      MemoryCharge.addParsedBytes(byteCount);
      content.write(part, 0, byteCount);
    }
    return content.toByteArray();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      channel.closeHandle(handle);
    }
  }
}
