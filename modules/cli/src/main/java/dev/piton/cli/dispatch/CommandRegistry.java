package dev.piton.cli.dispatch;

import dev.piton.cli.access.RedactCommand;
import dev.piton.cli.access.RevokeCommand;
import dev.piton.cli.access.TrustCommand;
import dev.piton.cli.access.UnredactCommand;
import dev.piton.cli.framework.JobArguments;
import dev.piton.cli.framework.JobCommand;
import dev.piton.cli.git.ExportCommand;
import dev.piton.cli.git.ImportCommand;
import dev.piton.cli.mount.MountCommand;
import dev.piton.cli.mount.UnmountCommand;
import dev.piton.cli.operations.BackupCommand;
import dev.piton.cli.operations.ClusterCommand;
import dev.piton.cli.operations.DeployCommand;
import dev.piton.cli.operations.RestoreCommand;
import dev.piton.cli.operations.ServeCommand;
import dev.piton.cli.operations.StoreCommand;
import dev.piton.cli.operations.TokenCommand;
import dev.piton.cli.operations.VerifyCommand;
import dev.piton.cli.read.BlameCommand;
import dev.piton.cli.read.CatCommand;
import dev.piton.cli.read.ListCommand;
import dev.piton.cli.read.LogCommand;
import dev.piton.cli.read.ShowCommand;
import dev.piton.cli.read.WatchCommand;
import dev.piton.cli.refs.CreateRefCommand;
import dev.piton.cli.refs.RefsCommand;
import dev.piton.cli.review.AbandonCommand;
import dev.piton.cli.review.DraftsCommand;
import dev.piton.cli.search.GrepCommand;
import dev.piton.cli.workspace.AddCommand;
import dev.piton.cli.workspace.CheckoutCommand;
import dev.piton.cli.workspace.CherryPickCommand;
import dev.piton.cli.workspace.CommitCommand;
import dev.piton.cli.workspace.DiffCommand;
import dev.piton.cli.workspace.DiscardCommand;
import dev.piton.cli.workspace.LandCommand;
import dev.piton.cli.workspace.RebaseCommand;
import dev.piton.cli.workspace.RevertCommand;
import dev.piton.cli.workspace.StatusCommand;
import dev.piton.cli.workspace.UpdateCommand;
import dev.piton.model.PitonException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The top-level commands, in the order of the help page. Each is created on demand, because
 * picocli's reflection over all of them would dominate a short command.
 *
 * <p>A factory returns a {@code Subcommand}, or a group whose {@code @Command} lists subcommands.
 */
final class CommandRegistry {
  private static final Map<String, Supplier<Object>> FACTORIES = new LinkedHashMap<>();

  static {
    // Reading
    FACTORIES.put("cat", () -> new CatCommand());
    FACTORIES.put("ls", () -> new ListCommand());
    FACTORIES.put("blame", () -> new BlameCommand());
    FACTORIES.put("log", () -> new LogCommand());
    FACTORIES.put("show", () -> new ShowCommand());
    FACTORIES.put("grep", () -> new GrepCommand());
    FACTORIES.put("watch", () -> new WatchCommand());

    // Workspaces
    FACTORIES.put("checkout", () -> new CheckoutCommand());
    FACTORIES.put("mount", () -> new MountCommand());
    FACTORIES.put("unmount", () -> new UnmountCommand());
    FACTORIES.put("status", () -> new StatusCommand());
    FACTORIES.put("diff", () -> new DiffCommand());
    FACTORIES.put("add", () -> new AddCommand());
    FACTORIES.put("discard", () -> new DiscardCommand());
    FACTORIES.put("commit", () -> new CommitCommand());
    FACTORIES.put("land", () -> new LandCommand());
    FACTORIES.put("update", () -> new UpdateCommand());
    FACTORIES.put("rebase", () -> new RebaseCommand());
    FACTORIES.put("revert", () -> new RevertCommand());

    FACTORIES.put("cherry-pick", () -> new CherryPickCommand());

    // Tags and release branches
    FACTORIES.put("refs", () -> new RefsCommand());
    FACTORIES.put("tag", () -> new CreateRefCommand.Tag());
    FACTORIES.put("branch", () -> new CreateRefCommand.Branch());

    // Review
    FACTORIES.put("drafts", () -> new DraftsCommand());
    FACTORIES.put("abandon", () -> new AbandonCommand());

    // Git
    FACTORIES.put("import", () -> new ImportCommand());
    FACTORIES.put("export", () -> new ExportCommand());

    // Operations
    FACTORIES.put("serve", () -> new ServeCommand());
    FACTORIES.put("cluster", () -> new ClusterCommand());
    FACTORIES.put("deploy", () -> new DeployCommand());
    FACTORIES.put("token", () -> new TokenCommand());
    FACTORIES.put("revoke", () -> new RevokeCommand());
    FACTORIES.put("trust", () -> new TrustCommand());
    FACTORIES.put("redact", () -> new RedactCommand());
    FACTORIES.put("unredact", () -> new UnredactCommand());
    FACTORIES.put("store", () -> new StoreCommand());
    FACTORIES.put("verify", () -> new VerifyCommand());
    FACTORIES.put("backup", () -> new BackupCommand());
    FACTORIES.put("restore", () -> new RestoreCommand());

    // Agents
    FACTORIES.put("mcp", () -> new McpCommand());

    // Simulation
    FACTORIES.put("demo", () -> SimulatorLoader.loadCommands().createDemoCommand());
    FACTORIES.put("sim", () -> SimulatorLoader.loadCommands().createSimCommand());

    // Shell
    FACTORIES.put("completion", () -> new CompletionCommand());
  }

  private CommandRegistry() {}

  static Set<String> getNames() {
    return FACTORIES.keySet();
  }

  /** Returns the command with its fields assigned, or null if the arguments need picocli. */
  static @Nullable JobCommand findJobCommand(List<String> arguments, Path workingDirectory) {
    Supplier<Object> factory = FACTORIES.get(arguments.getFirst());
    if (factory == null || !(factory.get() instanceof JobCommand command)) {
      return null;
    }
    try {
      JobArguments parsed = JobArguments.parseArguments(arguments.subList(1, arguments.size()));
      return parsed != null && command.assignArguments(parsed, workingDirectory) ? command : null;
    } catch (PitonException | InvalidPathException _) {
      return null;
    }
  }

  static @Nullable Supplier<Object> findFactory(String name) {
    return FACTORIES.get(name);
  }
}
