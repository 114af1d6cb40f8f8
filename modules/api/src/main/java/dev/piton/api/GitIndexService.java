package dev.piton.api;

import static dev.piton.api.ServiceCall.Kind.LOOKUP;

import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** {@link GitIndex} as calls of a service. */
public record GitIndexService(Repository repository) implements GitIndex {
  private record Range(long last, int count) {}

  private record Lookup(List<GitId> ids, Absence absence) {}

  private static final List<Absence> ABSENCES =
      List.of(Absence.UNCERTAIN, Absence.NO_OBJECT, Absence.NO_COMMIT, Absence.NO_COMMIT_OF_MAIN);

  private static final Codec<GitObject> OBJECT =
      new Codec<>(GitObject::writeTo, GitObject::readFrom).toMessageCodec();

  private static final ServiceMethod<ChangesetId, GitObject> READ_COMMIT =
      new ServiceMethod<>(
          "git.read-commit",
          LOOKUP,
          new Codec<>((id, encoder) -> encoder.writeDigest(id.digest()), Decoder::readChangesetId),
          OBJECT);

  private static final ServiceMethod<List<ChangesetId>, List<GitId>> READ_COMMIT_IDS =
      new ServiceMethod<>(
          "git.read-commit-ids",
          LOOKUP,
          new Codec<>(
              Codec.CHANGESET_ID.toListCodec().writer(),
              decoder ->
                  decoder.readList("changeset count", MAX_BATCH_COUNT, Decoder::readChangesetId)),
          new Codec<>(GitId::writeTo, GitId::readFrom).toListCodec());
  private static final ServiceMethod<Range, List<GitObject>> READ_COMMITS =
      new ServiceMethod<>(
          "git.read-commits",
          LOOKUP,
          new Codec<>(
              (range, encoder) -> encoder.writeVarint(range.last()).writeVarint(range.count()),
              decoder ->
                  new Range(decoder.readVarint(), Math.min(decoder.readInt(), MAX_BATCH_COUNT))),
          OBJECT.toListCodec());

  private static final ServiceMethod<List<TreeId>, List<GitIdList>> READ_ID_LISTS =
      new ServiceMethod<>(
          "git.read-id-lists",
          LOOKUP,
          new Codec<>(
              (trees, encoder) ->
                  encoder.writeList(trees, (id, output) -> output.writeDigest(id.digest())),
              decoder ->
                  decoder.readList(
                      "tree count", MAX_BATCH_COUNT, input -> new TreeId(input.readDigest()))),
          new Codec<>(GitIdList::writeTo, GitIdList::readFrom).toListCodec());

  private static final ServiceMethod<Lookup, List<GitObject>> FIND_OBJECTS =
      new ServiceMethod<>(
          "git.find-objects",
          LOOKUP,
          new Codec<>(
              (lookup, encoder) ->
                  encoder
                      .writeList(lookup.ids(), (id, output) -> id.writeTo(output))
                      .writeVarint(ABSENCES.indexOf(lookup.absence())),
              decoder ->
                  new Lookup(
                      decoder.readList("id count", MAX_BATCH_COUNT, GitId::readFrom),
                      readAbsence(decoder))),
          OBJECT.toListCodec());

  /** As {@link #findObjects}, for a commit whose content is redacted. */
  static final ServiceMethod<GitId, Optional<ChangesetId>> FIND_CHANGESET =
      new ServiceMethod<>(
          "git.find-changeset",
          LOOKUP,
          new Codec<>(GitId::writeTo, GitId::readFrom),
          Codec.CHANGESET_ID.toOptionalCodec());

  /** Returns the changeset of the commit {@code id}, if it has one. */
  static Optional<ChangesetId> findChangeset(GitIndex index, GitId id) {
    return index.findObjects(List.of(id), Absence.NO_COMMIT).getFirst()
            instanceof GitObject.Commit commit
        ? Optional.ofNullable(commit.changeset())
        : Optional.empty();
  }

  /** Makes a node answer this service's calls from {@code index}. */
  public static void addHandlers(ServiceRegistry registry, GitIndex index, ObjectSource source) {
    // A node needs each commit's parents, and checks the commits that it sends itself.
    BiFunction<Caller, List<GitObject>, List<GitObject>> guard =
        (caller, objects) -> {
          if (!caller.token().isEmpty()) {
            RedactedCommits.checkCommits(source, objects);
          }
          return objects;
        };
    registry.addHandler(
        READ_COMMIT,
        (caller, changeset) ->
            guard.apply(caller, List.of(index.readCommit(changeset))).getFirst());
    registry.addHandler(
        READ_COMMITS,
        (caller, range) ->
            guard.apply(caller, limitObjects(index.readCommits(range.last(), range.count()))));
    registry.addHandler(READ_COMMIT_IDS, (_, changesets) -> index.readCommitIds(changesets));
    registry.addHandler(FIND_CHANGESET, (_, id) -> findChangeset(index, id));
    registry.addHandler(READ_ID_LISTS, (_, trees) -> index.readIdLists(trees));
    registry.addHandler(
        FIND_OBJECTS,
        (caller, lookup) ->
            guard.apply(caller, limitObjects(index.findObjects(lookup.ids(), lookup.absence()))));
  }

  /** A cache returns all that it holds, which only a response would copy. */
  private static List<GitObject> limitObjects(List<GitObject> objects) {
    int count = 0;
    for (long sizeBytes = 0; count < objects.size() && sizeBytes < MAX_BATCH_BYTES; count++) {
      sizeBytes += objects.get(count).getHeldBytes();
    }
    return objects.subList(0, count);
  }

  @Override
  public GitObject readCommit(ChangesetId changeset) {
    return READ_COMMIT.call(repository, changeset);
  }

  @Override
  public List<GitId> readCommitIds(List<ChangesetId> changesets) {
    List<GitId> ids = READ_COMMIT_IDS.call(repository, changesets);
    Decoder.check(ids.size() == changesets.size(), "a response lacks commit ids");
    return ids;
  }

  @Override
  public List<GitObject> readCommits(long last, int count) {
    return READ_COMMITS.call(repository, new Range(last, count));
  }

  @Override
  public List<GitIdList> readIdLists(List<TreeId> trees) {
    List<GitIdList> lists = READ_ID_LISTS.call(repository, trees);
    Decoder.check(lists.size() == trees.size(), "a response lacks id lists");
    return lists;
  }

  @Override
  public List<GitObject> findObjects(List<GitId> ids, Absence absence) {
    List<GitObject> objects = FIND_OBJECTS.call(repository, new Lookup(ids, absence));
    Decoder.check(
        objects.isEmpty() == ids.isEmpty()
            && objects.size() <= ids.size()
            && objects.stream().map(GitObject::id).toList().equals(ids.subList(0, objects.size())),
        "a response has other Git objects than those requested");
    return objects;
  }

  private static Absence readAbsence(Decoder decoder) {
    int code = decoder.readInt();
    Decoder.check(code < ABSENCES.size(), "the kind of absence is unknown");
    return ABSENCES.get(code);
  }
}
