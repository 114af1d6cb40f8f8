package dev.piton.git;

import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.ConfigConstants;
import org.eclipse.jgit.storage.file.FileBasedConfig;
import org.eclipse.jgit.storage.file.WindowCacheConfig;
import org.eclipse.jgit.util.FS;
import org.eclipse.jgit.util.SystemReader;
import org.jspecify.annotations.Nullable;

/**
 * JGit's process-wide settings for read-only use. By default it runs {@code git} to find the system
 * configuration, and measures timestamp resolution by writing files into the repository and the
 * user's home directory.
 */
public final class JgitEnvironment extends SystemReader.Delegate {
  private static boolean isInstalled;

  private JgitEnvironment() {
    super(SystemReader.getInstance());
  }

  public static synchronized void install(int readerCount) {
    if (isInstalled) {
      return;
    }
    isInstalled = true;
    SystemReader.setInstance(new JgitEnvironment());
    long cacheBytes = Math.min(Runtime.getRuntime().maxMemory() / 8, 512L << 20);
    WindowCacheConfig config = new WindowCacheConfig();
    config.setPackedGitWindowSize(64 << 10);
    config.setPackedGitLimit(cacheBytes);
    config.setDeltaBaseCacheLimit((int) (cacheBytes / readerCount));
    config.setStreamFileThreshold(4 << 20);
    config.setExposeStatsViaJmx(false);
    config.install();
  }

  @Override
  public FileBasedConfig openUserConfig(Config parent, FS fileSystem) {
    return new FixedConfig(fileSystem);
  }

  @Override
  public FileBasedConfig openSystemConfig(Config parent, FS fileSystem) {
    return new FixedConfig(fileSystem);
  }

  @Override
  public FileBasedConfig openJGitConfig(Config parent, FS fileSystem) {
    return new FixedConfig(fileSystem);
  }

  /** Has no file, and states the coarsest timestamp resolution for every file system. */
  private static final class FixedConfig extends FileBasedConfig {
    FixedConfig(FS fileSystem) {
      super(null, null, fileSystem);
    }

    @Override
    public void load() {}

    @Override
    public boolean isOutdated() {
      return false;
    }

    @Override
    public @Nullable String getString(String section, String subsection, String name) {
      return section.equals(ConfigConstants.CONFIG_FILESYSTEM_SECTION) ? "2 seconds" : null;
    }
  }
}
