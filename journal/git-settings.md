# The user's Git configuration (W50, W51)

**Problem.** `.envrc` landed although the user's global ignore file lists it, and a file with `filter=git-crypt` landed in plaintext.

| Option | Result |
|---|---|
| Run `git config` and `git check-attr` | Needs Git and a repository in every sandbox, and two processes for each command |
| JGit's `Config` | Has no `includeIf`, and does not give the order of variables and includes |
| **A parser of 110 lines, compared with Git in tests** | Chosen. It reads the caller's environment, since the daemon has none |
| Run the filter | Executes a repository's choice of program, and a checkout would need the reverse filter |
| **Stop, unless the user adds the path** | Chosen. Line endings stop only a file that Git would really change, so `* text=auto` costs nothing |

`add --force DIR` is how ignored files are added, so it confirms only the converted files that a refusal has named. A checkout does not read the user's rules:
a host runs it without the job's environment, and the result must not depend on who runs it.

**Cost.** A commit in a sparse workspace reads the `.gitattributes` above its paths, in one request.

**Tests.** `GitSettingsTest`, `GitAgreementPropertyTest`.
