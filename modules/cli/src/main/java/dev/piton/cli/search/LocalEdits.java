package dev.piton.cli.search;

import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.grep.GrepScan;
import dev.piton.query.grep.LinePattern;
import dev.piton.workspace.scan.LocalChange;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Replaces the base's matches in the files that a workspace has changed. Not thread-safe. */
final class LocalEdits {
  private record LocalContent(FileChannel channel, long sizeBytes) implements GrepScan.Content {
    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public byte[] readRange(long offset, int maxBytes) {
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(maxBytes, sizeBytes - offset));
      try {
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, offset + buffer.position()) < 0) {
            throw new EOFException("a file shrank while it was being searched");
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return buffer.array();
    }
  }

  private final Path root;
  private final GrepQuery query;
  private final LinePattern pattern;
  private final Set<RepositoryPath> changedPaths = new HashSet<>();

  /** The selected regular files that no page has covered yet. */
  private final NavigableSet<RepositoryPath> pendingFiles = new TreeSet<>();

  LocalEdits(Path root, List<LocalChange> changes, GrepQuery query) {
    this.root = root;
    this.query = query;
    pattern = new LinePattern(query.pattern());
    FileMatcher matcher = new FileMatcher(query.files());
    for (LocalChange change : changes) {
      changedPaths.add(change.path());
      if ((change.mode() == FileMode.FILE || change.mode() == FileMode.EXECUTABLE)
          && matcher.matchesFile(change.path())) {
        pendingFiles.add(change.path());
      }
    }
  }

  Set<RepositoryPath> getChangedPaths() {
    return changedPaths;
  }

  Path getFile(RepositoryPath path) {
    return root.resolve(path.toString());
  }

  /** Takes the base's pages in their order. */
  GrepPage applyTo(GrepPage page) {
    List<GrepPage.Match> matches = new ArrayList<>();
    for (GrepPage.Match match : page.matches()) {
      while (!pendingFiles.isEmpty() && pendingFiles.first().compareTo(match.path()) < 0) {
        matches.addAll(searchFile(pendingFiles.removeFirst()));
      }
      if (!changedPaths.contains(match.path())) {
        matches.add(match);
      }
    }
    while (page.next() == null && !pendingFiles.isEmpty()) {
      matches.addAll(searchFile(pendingFiles.removeFirst()));
    }
    return new GrepPage(page.changeset(), page.sequence(), matches, page.next());
  }

  private List<GrepPage.Match> searchFile(RepositoryPath path) {
    try (FileChannel channel =
        FileChannel.open(getFile(path), StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
      return GrepScan.scanContent(
          path, new LocalContent(channel, channel.size()), pattern, query.isFirstMatchOnly());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
