# public_reports-3, public_reports-4, adoption-4, leads-6. MCP's edits damage files

**Found by.** Independent testers of public bug reports, of adoption and of leads (models).

**How it showed.** An agent read a file, and proposed the text with one change. A symlink got the document as its target. A Latin-1 file got `EF BF BD` for each accented letter.
With `copy_from` and `replace`, the destination's old text was edited, and the source was lost. Each call succeeded.

**Cause.** `read` reported neither the mode nor a lossy decoding, and `propose` took any text. `replace` always read `path`.

**Fix.** `read` has `mode`, and `read` and `diff` have `lossy`. A flag alone would rely on the model, so `FileEdits` also refuses the damage, for drafts and resolutions alike:

- `content` with U+FFFD, unless its source is valid UTF-8 and has that character. So a lossy copy to a new path is refused too.
- A replacement with U+FFFD in a file that is not UTF-8.
- Text for a path that would inherit the mode `symlink`. `executable` makes it a regular file, and `replace` can still change a target of one line.

`replace` edits `copy_from` if that is given. A truncated line no longer ends in half a character.

**Undone.** An independent tester of the fix (a model) could not create a file with a literal U+FFFD in one draft (fdrafts-6). So the character was accepted until a result of the process had shown one.
The next tester restarted the server between the read and the copy, and the damage landed (flate-4). That is worse than a refusal, so the first rule is back, and its error names the way around.

**Rejected.** Turning the symlink into a file silently: the agent meant the document that it points to. Guessing the encoding: repository content is kept byte for byte.

**Cost.** One more fetch of trees for each proposal, and for each side of a resolution; not measured. A new file with a literal U+FFFD takes two drafts, the second with `replace`.
`search` still shows U+FFFD without a flag, but such text cannot be written back.

**Tests.** `McpTest.textThatIsNotUtf8CannotBeWrittenBackDamaged`, `exactTextIsNotLossyAndCanBeWrittenBack`, `textBecomesNoSymlinkTarget` and `replaceEditsTheCopySource`.
