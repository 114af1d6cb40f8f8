package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored form of {@link Caller#draftKey}. A stored key names one listed draft permanently. */
public final class StoredDraftKeys {
  /** The extension of a draft's description that holds its stored key. */
  public static final String EXTENSION = "key";

  /** A key with this prefix names its draft whatever the base and the files are. */
  public static final String BASE_INDEPENDENT_PREFIX = "piton-any-base:";

  /** A key with this prefix names its subject's draft whatever the author is, too. */
  public static final String EXACT_PREFIX = "piton-exact:";

  /**
   * A key with this prefix names nothing. It stages a draft that is never listed, and that its
   * subject can land all the same, so a refused land leaves nothing that a queue could find.
   */
  public static final String LAND_ONLY_PREFIX = "piton-land-only:";

  private static final String LAND_ONLY_EXTENSION = "land_only";

  private StoredDraftKeys() {}

  /**
   * Returns {@code draft} with the stored form of {@code key}. That covers the subject and the
   * change, so a reused key matches no other draft.
   */
  public static Changeset addKey(Changeset draft, @Nullable String key) {
    if (key == null) {
      return draft;
    }
    Description description = draft.description();
    if (key.startsWith(LAND_ONLY_PREFIX)) {
      Map<String, String> extensions = new HashMap<>(description.extensions());
      extensions.put(LAND_ONLY_EXTENSION, "true");
      return copyDraft(draft, description.time(), extensions);
    }
    if (key.startsWith(EXACT_PREFIX)) {
      return withStoredKey(draft, computeExactKey(description.subject(), key));
    }
    // A key names a draft for main, and another for each branch.
    String scopedKey = draft.findBranch() == null ? key : key + " " + draft.findBranch();
    Digest storedKey =
        key.startsWith(BASE_INDEPENDENT_PREFIX)
            ? Digest.compute(
                new Encoder()
                    .writeString(scopedKey)
                    .writeString(description.subject())
                    .writeString(description.author())
                    .toByteArray())
            : copyDraft(draft, Instant.EPOCH.atOffset(ZoneOffset.UTC), Map.of(EXTENSION, scopedKey))
                .toObject()
                .id()
                .digest();
    return withStoredKey(draft, storedKey.toString());
  }

  private static Changeset withStoredKey(Changeset draft, String storedKey) {
    Map<String, String> extensions = new HashMap<>(draft.description().extensions());
    extensions.put(EXTENSION, storedKey);
    return copyDraft(draft, draft.description().time(), extensions);
  }

  /** Returns the stored form of {@code key}, which has {@link #EXACT_PREFIX}. */
  public static String computeExactKey(String subject, String key) {
    return Digest.compute(new Encoder().writeString(key).writeString(subject).toByteArray())
        .toString();
  }

  /**
   * False also if a leader of release 0.7.0 staged {@code draft} with {@link #LAND_ONLY_PREFIX}.
   */
  public static boolean isLandOnly(Changeset draft) {
    return draft.description().extensions().containsKey(LAND_ONLY_EXTENSION);
  }

  public static @Nullable String findKey(Changeset draft) {
    return draft.description().extensions().get(EXTENSION);
  }

  private static Changeset copyDraft(
      Changeset draft, OffsetDateTime time, Map<String, String> extensions) {
    Description old = draft.description();
    return new Changeset(
        draft.parent(),
        null,
        draft.root(),
        new Description(
            old.author(),
            old.subject(),
            time,
            old.message(),
            null,
            null,
            old.requireUnchanged(),
            extensions),
        draft.files());
  }

  /** Returns the draft of an {@link AbandonedDraftException}, or null for any other error. */
  public static @Nullable ChangesetId findAbandonedDraft(PitonException error) {
    return error instanceof AbandonedDraftException abandoned ? abandoned.getDraft() : null;
  }
}
