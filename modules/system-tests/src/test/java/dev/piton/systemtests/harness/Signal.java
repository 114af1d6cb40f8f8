package dev.piton.systemtests.harness;

/** The signals that tests send to the processes that they started. */
public enum Signal {
  INT,
  TERM,
  KILL,
  STOP,
  CONT;

  public void sendTo(ProcessHandle process) {
    if (process.isAlive()) {
      TestCommand.of("sh", "-c", "kill -" + name() + " " + process.pid()).run();
    }
  }
}
