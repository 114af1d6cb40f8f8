package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftState;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.Squash;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.Tip;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.Encoder;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Does all the work of a land that needs no order, on the request's thread and against an applied
 * tip: validation, compression, staging and the conflict check. Thread-safe.
 */
final class LandPreparer {
  /** The result of a preparation. */
  sealed interface Verdict {}

  record Accepted(PreparedLand land) implements Verdict {}

  record Settled(LandResult result) implements Verdict {}

  /** A commit that is larger by itself has an oversized extension map. */
  private static final int MAX_IMPORT_BYTES = 2 * LandRequest.OfImport.MAX_BATCH_BYTES;

  private final ObjectTable objects;

  private final DraftIndex drafts;

  private final LogClient logClient;
  private final Uploader uploader;
  private final ChangeResolver resolver;
  private final WriteRules rules;

  LandPreparer(Storage storage, LogClient logClient, Uploader uploader) {
    this.logClient = logClient;
    this.objects = storage.getObjects();
    this.drafts = storage.getDrafts();

    this.uploader = uploader;
    this.resolver = new ChangeResolver(storage);
    this.rules = new WriteRules(storage);
  }

  Verdict prepareLand(Caller caller, LandRequest request, LandTarget target) {
    return switch (request) {
      case LandRequest.OnBranch land -> prepareLand(caller, land.request(), target);
      case LandRequest.OfChange land -> prepareChange(caller, land.change(), target);
      case LandRequest.OfDraft land -> prepareStack(caller, land, target);
      case LandRequest.OfImport land -> prepareImport(caller, land, target.main());
    };
  }

  private Verdict prepareChange(Caller caller, Change change, LandTarget target) {
    Tip tip = target.main();
    change.files().forEach(edit -> caller.checkCanLand(edit.path()));
    Changeset base = objects.readChangeset(change.base());
    if (base.isDraft()) {
      throw PitonException.invalidRequest(
          "base=" + change.base() + " is a draft; create a draft on it and land that");
    }
    target.checkBase(change.base(), base);
    List<RepositoryPath> paths = ChangeSize.listPaths(change);
    ChangeSize size = new ChangeSize().addPaths(paths);
    resolver.checkRequiredPaths(change, base.root(), tip);
    List<RepositoryPath> conflicts = target.findConflicts(paths, base.getPosition());
    if (!conflicts.isEmpty()) {
      // A validation error takes precedence over a conflict.
      resolver.checkApplicable(
          resolver.resolveFiles(change, base.root(), base.root(), _ -> {}), base.root());
      return new Settled(new LandResult.Conflict(conflicts));
    }
    TreeId root = target.selectRoot(base);
    Uploader.Staging staging = uploader.startStaging();
    List<FileChange> files = resolver.resolveFiles(change, base.root(), root, staging);
    resolver.checkApplicable(files, root);
    ImportedCommit commit =
        new ImportedCommit(
            Description.of(
                change.author(),
                caller.subject(),
                logClient.readTime(),
                Text.create(change.message(), staging)),
            FileListWriter.writeFiles(files, staging));
    return acceptLand(paths, size, tip, List.of(commit), staging);
  }

  private Verdict prepareStack(Caller caller, LandRequest.OfDraft request, LandTarget target) {
    Tip tip = target.main();
    ChangesetId topId = request.draft();
    DraftStack stack = DraftStack.readStack(objects::readChangeset, topId);
    if (stack.drafts().isEmpty()) {
      throw PitonException.invalidRequest("draft=" + topId + " is not a draft: it has landed");
    }
    target.checkStack(stack);
    // A draft that an earlier release stored has not passed the rules.
    StackPaths stackPaths =
        StackPaths.collectPaths(
            stack,
            request.requireUnchanged(),
            objects,
            file -> {
              caller.checkCanLand(file.path());
              // A squash lands only its net change, which the resolver checks.
              if (request.squashMessage() == null) {
                rules.checkFile(file, List.of());
              }
            });
    for (Header header : stack.drafts()) {
      // Any other subject, and a squash, find a land-only draft unlisted.
      if (!StoredDraftKeys.isLandOnly(header.changeset())
          || !caller.subject().equals(header.changeset().description().subject())
          || request.squashMessage() != null) {
        drafts.checkNotAbandoned(header.id());
      }
    }
    rules.checkRequiredPaths(
        stackPaths.requiredPaths(), stack.getTop().root(), stackPaths.filePaths(), tip);
    List<RepositoryPath> paths = stackPaths.listAllPaths();
    List<RepositoryPath> conflicts = target.findConflicts(paths, stack.getBasePosition());
    // No draft becomes open again, so that conflict is permanent too.
    if (!conflicts.isEmpty()
        || request.requireOpen().stream()
            .anyMatch(id -> drafts.readRow(id).state() != DraftState.OPEN)) {
      return new Settled(new LandResult.Conflict(conflicts));
    }
    new StackRules(target, stack).checkLandable(caller, request.squashMessage() != null);
    Uploader.Staging staging = uploader.startStaging();
    if (request.squashMessage() != null) {
      ImportedCommit commit = squashStack(caller, stack, request.squashMessage(), staging);
      return acceptLand(paths, stackPaths.size(), tip, List.of(commit), staging);
    }
    Set<RepositoryPath> lowerPaths = new HashSet<>();
    List<ImportedCommit> commits = new ArrayList<>();
    OffsetDateTime time = logClient.readTime();
    stack
        .drafts()
        .forEach(header -> {
          Changeset draft = header.changeset();
          Description source = draft.description();
          // A land-only draft lands as a change of the caller does.
          boolean isListed = !StoredDraftKeys.isLandOnly(draft);
          commits.add(
              new ImportedCommit(
                  new Description(
                      source.author(),
                      caller.subject(),
                      time,
                      source.message(),
                      null,
                      isListed ? header.id() : null,
                      Text.empty(),
                      isListed
                          ? Lineage.addEditors(
                              Lineage.createLandExtensions(
                                  drafts.readProposer(header.id(), objects), List.of(draft), false),
                              DraftAttribution.listWriters(drafts, objects, List.of(header.id())))
                          : Map.of()),
                  rewriteCopySources(draft.files(), stack.base().id(), lowerPaths, staging)));
          draft
              .files()
              .iterateFiles(objects::readObject)
              .forEachRemaining(file -> lowerPaths.add(file.path()));
        });
    return acceptLand(paths, stackPaths.size(), tip, commits, staging);
  }

  /** Returns the stack's net change, as a land of its top draft. */
  private ImportedCommit squashStack(
      Caller caller, DraftStack stack, String message, Uploader.Staging staging) {
    TreeId baseRoot = stack.base().changeset().root();
    Squash squash = new Squash(path -> objects.findValue(baseRoot, path));
    stack.drafts().forEach(draft -> squash.addDraft(draft.changeset(), objects::readObject));
    ChangesetId topId = stack.drafts().getLast().id();
    String author = stack.getTop().description().author();
    Change change = Change.of(stack.base().id(), author, message, squash.listEdits());
    Map<String, String> extensions =
        Lineage.createLandExtensions(
            drafts.readProposer(topId, objects),
            stack.drafts().stream().map(each -> each.changeset()).toList(),
            squash.hasCollision());
    return new ImportedCommit(
        new Description(
            author,
            caller.subject(),
            logClient.readTime(),
            Text.create(message, staging),
            null,
            topId,
            Text.empty(),
            Lineage.addEditors(
                extensions,
                DraftAttribution.listWriters(
                    drafts, objects, stack.drafts().stream().map(each -> each.id()).toList()))),
        FileListWriter.writeFiles(
            resolver.resolveFiles(change, baseRoot, baseRoot, staging), staging));
  }

  /**
   * Main must not refer to a draft. A source that a lower draft wrote is the same in the landed
   * parent, because the stack has no conflict; any other source is that of the stack's base.
   */
  private FileList rewriteCopySources(
      FileList files,
      ChangesetId baseId,
      Set<RepositoryPath> lowerPaths,
      Consumer<StoredObject> sink) {
    FileListWriter writer = new FileListWriter(sink);
    files
        .iterateFiles(objects::readObject)
        .forEachRemaining(file -> {
          FileChange.CopySource source = file.copySource();
          writer.addFile(
              source == null
                  ? file
                  : new FileChange(
                      file.path(),
                      file.value(),
                      new FileChange.CopySource(
                          source.path(), lowerPaths.contains(source.path()) ? null : baseId)));
        });
    return writer.finishList();
  }

  private static Verdict acceptLand(
      List<RepositoryPath> paths,
      ChangeSize size,
      Tip tip,
      List<ImportedCommit> commits,
      Uploader.Staging staging) {
    return new Accepted(
        new PreparedLand(
            paths,
            size.getDirectoryCount(),
            tip,
            commits,
            staging.commitBulk(PreparedLand.MAX_OBJECT_BYTES),
            false,
            List.of()));
  }

  /**
   * The sequencer validates the paths, since each commit applies to the trees of the previous one.
   */
  private Verdict prepareImport(Caller caller, LandRequest.OfImport request, Tip tip) {
    checkImport(caller, request.commits());
    if (!request.expectedTip().equals(tip.changeset())) {
      return new Settled(new LandResult.Conflict(List.of()));
    }
    List<ImportedCommit> commits = resolveImport(caller, request.commits(), tip.root());
    return new Accepted(
        new PreparedLand(
            List.of(), 0, tip, commits, uploader.startStaging().commitBulk(0), true, List.of()));
  }

  static void checkImport(Caller caller, List<ImportedCommit> commits) {
    caller.checkIsAdmin();
    Limits.checkLimit(
        "commits size_bytes",
        new Encoder().writeList(commits, ImportedCommit::writeTo).getSizeBytes(),
        MAX_IMPORT_BYTES);
  }

  /** Checks what {@code imported} refer to, and returns them with the caller as their subject. */
  List<ImportedCommit> resolveImport(Caller caller, List<ImportedCommit> imported, TreeId root) {
    objects.prefetchTrees(root, imported.stream().map(ImportedCommit::files).toList());
    // Each file costs a random read, and nothing else of an import overlaps with this check.
    imported.parallelStream().forEach(this::checkReferences);
    List<ImportedCommit> commits = new ArrayList<>();
    for (ImportedCommit commit : imported) {
      Description source = commit.description();
      commits.add(
          new ImportedCommit(
              new Description(
                  source.author(),
                  caller.subject(),
                  source.time(),
                  source.message(),
                  source.gitCommit(),
                  null,
                  Text.empty(),
                  source.extensions()),
              commit.files()));
    }
    return commits;
  }

  private void checkReferences(ImportedCommit commit) {
    if (commit.description().message() instanceof Text.Stored message) {
      checkBlob(message.blob());
    }
    FileListWriter canonicalList = new FileListWriter(_ -> {});
    commit
        .files()
        .iterateFiles(objects::readObject)
        .forEachRemaining(file -> {
          canonicalList.addFile(file);
          if (file.value() instanceof TreeValue.File value) {
            checkBlob(value.blob());
          }
          if (file.copySource()
                  instanceof FileChange.CopySource(RepositoryPath _, ChangesetId sourceId)
              && sourceId != null
              && !objects.readChangeset(sourceId).isOnMain()) {
            throw PitonException.invalidRequest(
                "copy source changeset=" + sourceId + " is not on main");
          }
        });
    if (!commit.files().pages().isEmpty() && !canonicalList.finishList().equals(commit.files())) {
      throw PitonException.invalidRequest(
          "the file list of git_commit=" + commit.description().gitCommit() + " is not canonical");
    }
  }

  private void checkBlob(BlobRef blob) {
    if (!objects.findBlob(blob.id()).equals(blob)) {
      throw PitonException.invalidRequest(
          "blob="
              + blob.id()
              + " does not have the stated size_bytes="
              + blob.sizeBytes()
              + " and manifest");
    }
  }
}
