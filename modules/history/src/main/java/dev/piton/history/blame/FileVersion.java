package dev.piton.history.blame;

import dev.piton.model.RepositoryPath;

/** The file at {@code path} as the landed changeset at {@code sequence} wrote it. */
record FileVersion(RepositoryPath path, long sequence) {}
