package dev.piton.remote.pack;

import dev.piton.model.git.GitTreeEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds entries by name. Most have the same index in both trees, and need no map. */
final class BaseEntries {
  private final List<GitTreeEntry> entries;
  private final Map<ByteBuffer, GitTreeEntry> entriesByName = new HashMap<>();

  BaseEntries(List<GitTreeEntry> entries) {
    this.entries = entries;
  }

  @Nullable GitTreeEntry findEntry(GitTreeEntry entry, int index) {
    if (entries.isEmpty()) {
      return null;
    }
    if (index < entries.size() && Arrays.equals(entries.get(index).name(), entry.name())) {
      return entries.get(index);
    }
    if (entriesByName.isEmpty()) {
      entries.forEach(old -> entriesByName.put(ByteBuffer.wrap(old.name()), old));
    }
    return entriesByName.get(ByteBuffer.wrap(entry.name()));
  }
}
