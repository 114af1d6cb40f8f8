package dev.piton.security;

import dev.piton.api.Caller;
import java.text.ParseException;
import java.util.Objects;

/** Reads a token for a client, which has no keys. The nodes verify each request's token. */
public final class UnverifiedTokens {
  private UnverifiedTokens() {}

  /** Returns {@code caller} with the subject that its token claims. */
  public static Caller addSubject(Caller caller) {
    try {
      String subject = TokenKeys.parseToken(caller.token()).getJWTClaimsSet().getSubject();
      return new Caller(
          Objects.requireNonNullElse(subject, ""),
          caller.scope(),
          caller.token(),
          caller.draftKey());
    } catch (ParseException e) {
      throw TokenKeys.createRejection("the token is malformed");
    }
  }
}
