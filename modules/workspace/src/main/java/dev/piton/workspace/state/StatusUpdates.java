package dev.piton.workspace.state;

import java.util.Arrays;

/** New fingerprints and inodes for an index's entries, by position. Only adding is thread-safe. */
public final class StatusUpdates {
  private static final int FIELD_COUNT = 3;

  /**
   * The fingerprint, the inode number and the birth time of each entry; zeros if it has no update.
   */
  private long[] fields = new long[0];

  public synchronized void addUpdate(int position, long fingerprint, Inode inode) {
    int offset = FIELD_COUNT * position;
    if (offset >= fields.length) {
      fields = Arrays.copyOf(fields, FIELD_COUNT * (position + position / 2 + 1));
    }
    fields[offset] = fingerprint;
    fields[offset + 1] = inode.number();
    fields[offset + 2] = inode.createdNanos();
  }

  public boolean isEmpty() {
    return fields.length == 0;
  }

  void writeRecord(int position, IndexRecord record, IndexWriter writer) {
    int offset = FIELD_COUNT * position;
    if (offset < fields.length && (fields[offset] | fields[offset + 1]) != 0) {
      writer.appendRecord(
          record, fields[offset], new Inode(fields[offset + 1], fields[offset + 2]));
    } else {
      writer.appendRecord(record);
    }
  }
}
