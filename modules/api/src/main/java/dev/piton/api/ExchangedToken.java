package dev.piton.api;

import dev.piton.model.Codec;

/**
 * A token that a node has issued for an OIDC token.
 *
 * @param scope "read", followed by those of "draft", "land" and "host" that it permits anywhere
 * @param description names the rule and both tokens' ids, for the log
 */
public record ExchangedToken(String token, long lifetimeSeconds, String scope, String description) {
  /** Takes the OIDC token. It has no effect, so it may be repeated. */
  public static final ServiceMethod<String, ExchangedToken> EXCHANGE =
      new ServiceMethod<>(
          "tokens.exchange",
          ServiceCall.Kind.QUERY,
          Codec.STRING,
          new Codec<>(
              (value, encoder) ->
                  encoder
                      .writeString(value.token)
                      .writeVarint(value.lifetimeSeconds)
                      .writeString(value.scope)
                      .writeString(value.description),
              decoder ->
                  new ExchangedToken(
                      decoder.readString(),
                      decoder.readVarint(),
                      decoder.readString(),
                      decoder.readString())));

  /** Omits the token, which must not reach a log. */
  @Override
  public String toString() {
    return "ExchangedToken[" + description + "]";
  }
}
