package dev.piton.api.query;

/**
 * A search of the lines of text files.
 *
 * @param pattern in RE2 syntax
 * @param isFirstMatchOnly returns only the first matching line of each file
 */
public record GrepQuery(FileSelection files, String pattern, boolean isFirstMatchOnly) {}
