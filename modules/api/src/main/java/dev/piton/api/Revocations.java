package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * The revoked tokens.
 *
 * @param tokenIds {@code jti} claims
 * @param subjects for each subject, the time in milliseconds through which its tokens are revoked
 */
public record Revocations(Set<String> tokenIds, Map<String, Long> subjects) {
  static final Revocations NONE = new Revocations(Set.of(), Map.of());

  private static final Pattern TOKEN_ID = Pattern.compile("[!-~]{1,128}");

  public Revocations {
    tokenIds = Set.copyOf(tokenIds);
    subjects = Map.copyOf(subjects);
  }

  public Revocations addTokenId(String id) {
    // The message must not quote a token that was passed in place of its id.
    if (!TOKEN_ID.matcher(id).matches()) {
      throw PitonException.invalidRequest(
          "token_id is not 1 to 128 printable ASCII characters; expected the token's jti claim");
    }
    Set<String> newIds = new HashSet<>(tokenIds);
    newIds.add(id);
    return new Revocations(newIds, subjects);
  }

  public Revocations addSubject(String subject, long timeMillis) {
    Caller.checkSubject(subject);
    Map<String, Long> newSubjects = new HashMap<>(subjects);
    newSubjects.merge(subject, timeMillis, Math::max);
    return new Revocations(tokenIds, newSubjects);
  }

  Revocations addAll(Revocations other) {
    Set<String> newIds = new HashSet<>(tokenIds);
    newIds.addAll(other.tokenIds);
    Map<String, Long> newSubjects = new HashMap<>(subjects);
    other.subjects.forEach(
        (subject, timeMillis) -> newSubjects.merge(subject, timeMillis, Math::max));
    return new Revocations(newIds, newSubjects);
  }

  public boolean isSubjectRevoked(String subject, long issueTimeMillis) {
    Long timeMillis = subjects.get(subject);
    return timeMillis != null && issueTimeMillis <= timeMillis;
  }

  /** Sorted, since the stores of a restore each encode the policy, and must agree. */
  void writeTo(Encoder encoder) {
    encoder
        .writeList(new TreeSet<>(tokenIds), (id, output) -> output.writeString(id))
        .writeList(
            new TreeMap<>(subjects).entrySet(),
            (entry, output) -> output.writeString(entry.getKey()).writeVarint(entry.getValue()));
  }

  static Revocations readFrom(Decoder decoder) {
    Set<String> tokenIds = Set.copyOf(decoder.readList(Decoder::readString));
    Map<String, Long> subjects = new HashMap<>();
    decoder
        .readList(input -> Map.entry(input.readString(), input.readVarint()))
        .forEach(entry -> subjects.put(entry.getKey(), entry.getValue()));
    return new Revocations(tokenIds, subjects);
  }
}
