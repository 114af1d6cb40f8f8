package dev.piton.remote.push;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Caller;
import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTag;
import dev.piton.model.git.GitType;
import java.util.List;
import java.util.regex.Pattern;

/** Creates a tag or a release branch for a push. */
public final class PushedRefs {
  /** What {@code git fsck} requires. No tag can be deleted, so a malformed one would stay. */
  private static final Pattern TAG_HEADER =
      Pattern.compile(
          "object \\w+\ntype commit\ntag [^\n\0]+\ntagger [^<>\n\0]* <[^<>\n\0]*> (?:0|[1-9][0-9]{0,17}) [+-][0-9]{4}\n(?:\n|\\z)");

  private PushedRefs() {}

  /** {@code id} is a commit that has landed, or a tag object of one. Returns a line for Git. */
  public static String createRef(
      Repository repository, Caller caller, RefName name, GitId id, ReceivedPack pack) {
    byte[] annotation = pack.findContent(id, GitType.TAG);
    if (annotation == null
        && repository.getGitIndex().findObjects(List.of(id), GitIndex.Absence.NO_OBJECT).getFirst()
            instanceof GitObject.Inline known
        && known.type() == GitType.TAG) {
      annotation = known.content();
    }
    GitId commit = annotation == null ? id : GitTag.parse(annotation).commit();
    if (annotation != null && !TAG_HEADER.matcher(new String(annotation, ISO_8859_1)).lookingAt()) {
      throw PitonException.invalidRequest("the tag object " + id + " has a malformed header");
    }
    ChangesetId changeset =
        repository.getGitIndex().findObjects(List.of(commit), GitIndex.Absence.NO_COMMIT).getFirst()
                instanceof GitObject.Commit found
            ? found.changeset()
            : null;
    if (changeset == null || repository.readChangeset(changeset).isDraft()) {
      throw PitonException.invalidRequest(
          ("%s can be created only at a commit that has landed, and %s has not; push to refs/for/main to create"
                  + " drafts, and run git pull --rebase after a land")
              .formatted(name.describe(), commit));
    }
    RefService.CREATE.call(
        repository,
        caller,
        new RefService.Creation(name, changeset, requireNonNullElse(annotation, new byte[0])));
    return "Created " + name.describe() + " at " + changeset;
  }
}
