package dev.piton.api;

import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
            condition.claims().entrySet(),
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
