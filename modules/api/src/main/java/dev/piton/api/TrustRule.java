package dev.piton.api;

import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which OIDC tokens can be exchanged, and for what.
 *
 * @param version the policy version that added the rule; the leader sets it
 * @param keySet the issuer's public keys as a JSON Web Key Set; null if they come from its
 *     discovery document
 */
public record TrustRule(
    String name, long version, Condition condition, Grant grant, @Nullable String keySet) {
  public static final Codec<TrustRule> CODEC =
      new Codec<>(TrustRule::writeTo, TrustRule::readFrom).toMessageCodec();

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final Pattern HTTPS_URL = Pattern.compile("https://[^/?#@\\s]+(/[^?#\\s]*)?");
  private static final Pattern LOOPBACK_URL =
      Pattern.compile(
          "http://(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]{1,5})?(/[^?#\\s]*)?");

  /** One key of a set as {@code trust add} formats it, which nests no further object. */
  private static final Pattern KEY_OBJECT = Pattern.compile("\\{[^{}]*}");

  /** Leaves space for the other claims and the signer's certificate in a token. */
  private static final int MAX_PATH_BYTES = 2000;

  /** What an OIDC token must have. Every value is compared exactly. */
  public record Condition(String issuer, String audience, Map<String, String> claims) {
    public Condition {
      claims = Map.copyOf(claims);
    }
  }

  /** What the exchanged token permits. */
  public record Grant(
      String subject,
      List<RepositoryPath> landPaths,
      List<RepositoryPath> draftPaths,
      boolean isHost) {
    public Grant {
      landPaths = List.copyOf(landPaths);
      draftPaths = List.copyOf(draftPaths);
    }

    public Scope toScope() {
      return new Scope(landPaths, draftPaths, false);
    }
  }

  /** Returns whether {@code url} is plain HTTP on this machine. */
  public static boolean isLoopbackUrl(String url) {
    return LOOPBACK_URL.matcher(url).matches();
  }

  /** Throws INVALID_REQUEST or TOO_LARGE. A stored rule is not checked again. */
  public void checkIsValid() {
    checkCondition(
        NAME.matcher(name).matches(),
        "name",
        name,
        "is not 1 to 63 letters, digits, '.', '_' or '-'");
    String issuer = condition.issuer();
    checkCondition(
        HTTPS_URL.matcher(issuer).matches() || isLoopbackUrl(issuer),
        "issuer",
        issuer,
        "is not an https URL without a query");
    checkCondition(!condition.audience().isBlank(), "audience", condition.audience(), "is blank");
    checkCondition(
        condition.claims().keySet().stream()
            .anyMatch(key -> !key.equals("iss") && !key.equals("aud")),
        "rule",
        name,
        "needs a claim other than iss and aud, since any user of an issuer can choose the audience");
    condition
        .claims()
        .forEach((key, value) ->
            checkCondition(
                !key.isBlank() && !value.isBlank(),
                "claim",
                key + "=" + value,
                "has a blank key or value"));
    checkCondition(
        keySet == null || keySet.startsWith("{"),
        "rule",
        name,
        "has a key set that is no JSON object");
    Caller.checkSubject(grant.subject());
    checkCondition(
        !grant.isHost() || !grant.toScope().canWrite(),
        "rule",
        name,
        "is for hosts, so it cannot permit writes");
    Limits.checkLimit(
        "paths size_bytes",
        Stream.concat(grant.landPaths().stream(), grant.draftPaths().stream())
            .mapToLong(path -> path.toBytes().length + 3L)
            .sum(),
        MAX_PATH_BYTES);
  }

  private static void checkCondition(
      boolean isValid, String parameter, String value, String defect) {
    if (!isValid) {
      throw PitonException.invalidRequest(
          parameter + "=" + PitonException.quoteValue(value) + " " + defect);
    }
  }

  /** Returns whether this rule trusts every key that {@code other} does. */
  boolean hasKeysOf(TrustRule other) {
    if (keySet == null || other.keySet == null) {
      return Objects.equals(keySet, other.keySet);
    }
    return KEY_OBJECT
        .matcher(other.keySet)
        .results()
        .map(MatchResult::group)
        .allMatch(keySet::contains);
  }

  TrustRule withKeySet(String newKeySet) {
    return new TrustRule(name, version, condition, grant, newKeySet);
  }

  TrustRule withVersion(long newVersion) {
    return new TrustRule(name, newVersion, condition, grant, keySet);
  }

  private void writeTo(Encoder encoder) {
    encoder
        .writeString(name)
        .writeVarint(version)
        .writeString(condition.issuer())
        .writeString(condition.audience())
        .writeList(
            new TreeMap<>(condition.claims()).entrySet(),
            (claim, output) -> output.writeString(claim.getKey()).writeString(claim.getValue()))
        .writeString(grant.subject())
        .writeList(grant.landPaths(), (path, output) -> output.writePath(path))
        .writeList(grant.draftPaths(), (path, output) -> output.writePath(path))
        .writeBoolean(grant.isHost())
        .writeOptional(keySet, (text, output) -> output.writeString(text));
  }

  private static TrustRule readFrom(Decoder decoder) {
    return new TrustRule(
        decoder.readString(),
        decoder.readVarint(),
        new Condition(decoder.readString(), decoder.readString(), readClaims(decoder)),
        new Grant(
            decoder.readString(),
            decoder.readList(Decoder::readPath),
            decoder.readList(Decoder::readPath),
            decoder.readBoolean()),
        decoder.readOptional(Decoder::readString));
  }

  private static Map<String, String> readClaims(Decoder decoder) {
    Map<String, String> claims = new HashMap<>();
    for (Map.Entry<String, String> claim :
        decoder.readList(input -> Map.entry(input.readString(), input.readString()))) {
      Decoder.check(
          claims.put(claim.getKey(), claim.getValue()) == null, "a rule has a claim twice");
    }
    return claims;
  }
}
