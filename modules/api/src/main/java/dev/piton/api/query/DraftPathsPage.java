package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files that a draft and the drafts below it touch, in path order. {@code base} is on main. */
public record DraftPathsPage(
    ChangesetId changeset,
    @Nullable Long sequence,
    ChangesetId base,
    List<RepositoryPath> paths,
    @Nullable String next)
    implements Page {}
