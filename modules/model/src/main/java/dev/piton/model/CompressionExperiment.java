package dev.piton.model;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The switches and pooled zstd streams of the experiment in journal/compression.md. The property
 * {@code piton.compression} is {@code alone}, {@code dictionary}, {@code stream} or {@code
 * stream-raw}. With {@code stream} a host compresses what it caches; with {@code stream-raw} it
 * does not.
 */
public final class CompressionExperiment {
  public static final String DESIGN = System.getProperty("piton.compression", "alone");
  public static final boolean USES_STREAM = DESIGN.startsWith("stream");
  private static final Queue<Compressor> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<Decompressor> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  private CompressionExperiment() {}

  public static Compressor acquireCompressor(OutputStream output) throws IOException {
    Compressor pooled = COMPRESSORS.poll();
    Compressor compressor = pooled == null ? new Compressor() : pooled;
    compressor.setOutput(output);
    return compressor;
  }

  public static Decompressor acquireDecompressor(InputStream input) throws IOException {
    Decompressor pooled = DECOMPRESSORS.poll();
    Decompressor decompressor = pooled == null ? new Decompressor() : pooled;
    decompressor.setInput(input);
    return decompressor;
  }

  /** Its {@code stream} ends a frame on each flush. Not thread-safe. */
  public static final class Compressor extends FilterOutputStream {
    public final OutputStream stream;

    private Compressor() throws IOException {
      super(OutputStream.nullOutputStream());
      stream = new ZstdOutputStreamNoFinalizer(this, 3).setCloseFrameOnFlush(true);
    }

    private void setOutput(OutputStream output) {
      out = output;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
    }

    /** Not forwarded, so that a short answer still leaves in one write. */
    @Override
    public void flush() {}

    /** Only a compressor whose frame is complete returns to the pool. */
    public void releaseStream(boolean isComplete) throws IOException {
      out = OutputStream.nullOutputStream();
      if (isComplete) {
        COMPRESSORS.add(this);
      } else {
        stream.close();
      }
    }
  }

  /** Not thread-safe. */
  public static final class Decompressor extends FilterInputStream {
    public final InputStream stream;

    private Decompressor() throws IOException {
      super(InputStream.nullInputStream());
      stream = new ZstdInputStreamNoFinalizer(this);
    }

    private void setInput(InputStream input) {
      in = input;
    }

    /** Only a decompressor that has reached the end of its input returns to the pool. */
    public void releaseStream(boolean isComplete) throws IOException {
      in = InputStream.nullInputStream();
      if (isComplete) {
        DECOMPRESSORS.add(this);
      } else {
        stream.close();
      }
    }
  }
}
