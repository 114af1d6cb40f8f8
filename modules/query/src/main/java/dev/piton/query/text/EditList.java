package dev.piton.query.text;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** Edits in 16 bytes each, since a diff can have a million. Not thread-safe. */
final class EditList extends AbstractList<Edit> implements RandomAccess {
  private static final int FIELD_COUNT = 4;

  private int[] fields = new int[4 * FIELD_COUNT];
  private int editCount;

  void appendEdit(Edit edit) {
    int offset = FIELD_COUNT * editCount++;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, 2 * offset);
    }
    fields[offset] = edit.oldStart();
    fields[offset + 1] = edit.oldEnd();
    fields[offset + 2] = edit.newStart();
    fields[offset + 3] = edit.newEnd();
  }

  @Override
  public Edit get(int index) {
    int offset = FIELD_COUNT * Objects.checkIndex(index, editCount);
    return new Edit(fields[offset], fields[offset + 1], fields[offset + 2], fields[offset + 3]);
  }

  @Override
  public int size() {
    return editCount;
  }
}
