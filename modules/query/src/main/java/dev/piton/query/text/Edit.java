package dev.piton.query.text;

/** Replaces a half-open range of old lines with a half-open range of new lines. */
public record Edit(int oldStart, int oldEnd, int newStart, int newEnd) {}
