package dev.piton.security;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.piton.api.Caller;
import java.text.ParseException;
import java.util.Objects;

/** Reads a token for a client, which has no keys. The nodes verify each request's token. */
public final class UnverifiedTokens {
  private UnverifiedTokens() {}

  /** Returns {@code caller} with the subject that its token claims. */
  public static Caller addSubject(Caller caller) {
    String subject = Objects.requireNonNullElse(readClaims(caller.token()).getSubject(), "");
    return new Caller(subject, caller.scope(), caller.token(), caller.draftKey(), caller.info());
  }

  /** Returns the {@code jti} claim. */
  public static String readTokenId(String token) {
    return readClaims(token).getJWTID();
  }

  /** Returns whether {@code token} is of an OIDC issuer. Piton's own have no {@code iss} claim. */
  public static boolean hasIssuer(String token) {
    return readClaims(token).getIssuer() != null;
  }

  private static JWTClaimsSet readClaims(String token) {
    try {
      return TokenKeys.parseToken(token).getJWTClaimsSet();
    } catch (ParseException e) {
      throw TokenKeys.createRejection("the token is malformed");
    }
  }
}
