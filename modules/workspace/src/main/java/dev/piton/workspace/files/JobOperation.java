package dev.piton.workspace.files;

import java.util.List;

/** The operations of a {@link JobChannel}, in the order of {@code launcher/protocol.h}. */
enum JobOperation {
  WRITE_STDOUT("write"),
  WRITE_STDERR("write"),
  EXIT("exit"),
  DECLINE("exit"),
  PIN_MAIN("pin"),
  RESUME("resume"),
  CONFIRM("confirm"),
  CLOSE("close"),
  CREATE_PARENT("create"),
  SET_CLEANUP("stage in"),
  BEGIN_COMMIT("commit"),
  WRITE("write"),
  READ("read"),
  SET_MODE("change the mode of"),
  LOCK("lock"),
  MARK_TOP_DIRECTORY("mark"),
  READ_ATTRIBUTES("stat"),
  LIST_NAMES("list"),
  READ_STATUS("stat"),
  OPEN_DIRECTORY("open"),
  CREATE_DIRECTORY("create"),
  RENAME("rename"),
  REMOVE_FILE("remove"),
  REMOVE_DIRECTORY("remove"),
  REMOVE_TREE("remove"),
  REMOVE_EMPTY_TREE("remove"),
  OPEN_FILE("open"),
  CREATE_FILE("create"),
  CREATE_SYMLINK("create"),
  READ_SYMLINK("read"),
  WRITE_FILE("write"),
  READ_FILE("read"),
  LINK_FILE("link"),
  LIST_STATUSES("list"),
  COMPARE_DIRECTORY("list"),
  MOVE_FILE("rename"),
  LIST_MOUNT_POINTS("list the mounts of");

  private static final List<JobOperation> ALL = List.of(values());

  /** Completes "cannot" in an error message. */
  final String verb;

  JobOperation(String verb) {
    this.verb = verb;
  }

  static JobOperation ofCode(int code) {
    return ALL.get(code);
  }

  @SuppressWarnings("EnumOrdinal") // JobProtocolTest compares the order with the header's.
  byte getCode() {
    return (byte) ordinal();
  }
}
