package dev.piton.store.entry;

import static dev.piton.api.ClusterVersion.V6;
import static dev.piton.api.ClusterVersion.V7;

import dev.piton.api.ClusterVersion;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import java.util.HashMap;
import java.util.Map;

/** Every type of log entry, with the cluster version that it needs. */
public final class EntryTypes {
  @FunctionalInterface
  private interface Reader {
    StoreCommand readFrom(int type, Decoder decoder);
  }

  private record Registration(int minClusterVersion, Reader reader) {}

  private static final Map<Integer, Registration> REGISTRATIONS = new HashMap<>();

  static {
    addTypes(V6, UploadCommand::readFrom, 0x01);
    addTypes(V6, DraftCommand::readFrom, 0x02, 0x05, 0x09, 0x0a);
    addTypes(V6, AdvanceCommand::readFrom, 0x03, 0x06, 0x0b);
    addTypes(V6, CollectCommand::readFrom, 0x04);
    addTypes(V6, UpdateDraftsCommand::readFrom, 0x07, 0x0c);
    addTypes(V6, VisibilityCommand::readFrom, 0x08);
    addTypes(V6, SupersedeDraftsCommand::readFrom, 0x0d);
    addTypes(V7, SealGitIdsCommand::readFrom, 0x20);
    addTypes(V7, ArchiveGitObjectsCommand::readFrom, 0x21);
    addTypes(V7, UpdatePolicyCommand::readFrom, 0x38);
    addTypes(V7, CreateRefCommand::readFrom, 0x28);
    addTypes(V7, AdvanceBranchCommand::readFrom, 0x29);
    addTypes(ClusterVersion.V8, PublishDraftsCommand::readFrom, 0x58);
    addTypes(ClusterVersion.V8, UpdateDraftsCommand::readFrom, 0x59);
    addTypes(ClusterVersion.V8, ResumeHistoryCommand::readFrom, 0x50);
    addTypes(ClusterVersion.V8, RecordMergesCommand::readFrom, 0x60);
    // These raise the version, so their writer checks the voters' releases instead.
    addTypes(V6, BeginHistoryCommand::readFrom, 0x10, 0x14);
    addTypes(V6, ClusterVersionCommand::readFrom, 0x11);
    addTypes(ClusterVersion.V7, PublishDraftsCommand::readFrom, 0x18);
    addTypes(ClusterVersion.V7, AdvanceCommand::readFrom, 0x19);
  }

  private EntryTypes() {}

  private static void addTypes(int minClusterVersion, Reader reader, int... types) {
    for (int type : types) {
      if (REGISTRATIONS.put(type, new Registration(minClusterVersion, reader)) != null) {
        throw new IllegalStateException("log entry type=" + type + " is registered twice");
      }
    }
  }

  /** Below this cluster version, {@code command} is neither proposed nor applied. */
  public static int getMinClusterVersion(StoreCommand command) {
    return getRegistration(command.getType()).minClusterVersion();
  }

  static StoreCommand readCommand(int type, Decoder decoder) {
    return getRegistration(type).reader().readFrom(type, decoder);
  }

  private static Registration getRegistration(int type) {
    Registration registration = REGISTRATIONS.get(type);
    if (registration == null) {
      throw new CorruptDataException("log entry type=" + type + " is unknown");
    }
    return registration;
  }
}
