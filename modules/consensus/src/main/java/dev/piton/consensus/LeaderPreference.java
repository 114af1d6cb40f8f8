package dev.piton.consensus;

/** Whether a replica should be handed leadership. Elections ignore it. */
public enum LeaderPreference {
  /** It would hand leadership over again. */
  UNFIT,
  NORMAL,
  /** It takes leadership from a replica that is not preferred. */
  PREFERRED
}
