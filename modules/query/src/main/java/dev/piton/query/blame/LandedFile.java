package dev.piton.query.blame;

import dev.piton.model.RepositoryPath;

/** The file at {@code path} as the landed changeset at {@code sequence} wrote it. */
record LandedFile(RepositoryPath path, long sequence) {}
