# clients-12. After a restore loses an ignore rule, the ignored file lands

**Found by.** An independent tester of the clients (a model).

**How it showed.** A lost land had added `.env` to the root's `.gitignore`. In a workspace of `app`, `update --merge` did not name `app/.env`, and the advised `land --resolved` put it on main.

**Cause.** A workspace reads the `.gitignore` files above its paths from the server, so the lost rules are unknown. Every new file becomes unresolved, and one `--resolved` confirms them all.

**Fix.** **Open.** The plan is to record the ids of the inherited files with the base, since a checkout reads their trees anyway. If they differ from the target's, or are unknown, the new files are `exposed`.

**Rejected.** Exposing, or refusing, every new file of a sparse workspace after any lost base. The user's own new files would be left out, against the promise that edits can be landed again. Naming them in the update alone is only a warning.

**Cost.** None yet.

**Test.** `known-bugs/lost_base_lands_ignored_secret.py`, which is expected to fail.
