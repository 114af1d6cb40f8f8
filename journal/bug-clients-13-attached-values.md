# clients-13. An attached pattern loses its `=`, and `grep -h` exits 0

**Found by.** An independent tester of the clients (a model).

**How it showed.** `log -S'== null'` and `grep -e'== null'` searched for `= null`. `grep -qh absent` printed the help and exited 0, which means a match.

**Cause.** picocli takes `=` after a short option for a separator, and `-h` is the inherited help option.

**Fix.** The parser adds a separator before such a value of `-e`, `-S` and `-G`. In `grep`, `-h` beside another argument is a usage error.

**Rejected.** Other short options keep the separator, since `-m=TEXT` has always worked.

**What remains.** `grep -e -i` is a usage error, where Git searches for `-i`.

**Cost.** `-e=TEXT` now searches for `=TEXT`, as in Git.

**Test.** `CommandParserTest`.
