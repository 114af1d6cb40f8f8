package dev.piton.api;

import dev.piton.model.ChangesetId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drafts, newest first. A page may be short, or even empty, although more follows.
 *
 * @param after a watch after this event id reports every change that the page may lack
 * @param next null after the last page
 */
public record DraftPage(List<DraftEntry> drafts, long after, @Nullable ChangesetId next) {}
