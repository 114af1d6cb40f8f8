package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.Locale;

/** The lifecycle state of a draft. Only an open or a superseded one can change state. */
public enum DraftState {
  OPEN(1),
  /** A rebase has replaced it. It can still land. */
  SUPERSEDED(2),
  LANDED(3),
  ABANDONED(4);

  private static final List<DraftState> STATES = List.of(values());

  private final int code;

  DraftState(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static DraftState fromCode(int code) {
    Decoder.check(code >= 1 && code <= STATES.size(), "a draft state code is unknown");
    return STATES.get(code - 1);
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Throws INVALID_REQUEST for an unknown name. */
  public static DraftState parse(String wireName) {
    for (DraftState state : STATES) {
      if (state.getWireName().equals(wireName)) {
        return state;
      }
    }
    throw PitonException.invalidRequest(
        "state="
            + PitonException.quoteValue(wireName)
            + " is not one of open, superseded, landed, abandoned");
  }
}
