# G8. An accepted land makes the mirror fail `git fsck` for good

Found by an independent tester of the known issues of the clients (a model). A `.gitmodules` with a URL that starts with a dash, or a `.gitattributes`
with a long line, landed. A Git server that checks objects then rejected every push of the mirror.

## Cause

Lands and exports checked only names and modes. Git also checks the content of these two files.

## Fix

`GitContentRule` has Git's rules. The leader answers 400 before it proposes such a write, so no log entry applies differently. An export writes a
stored one under the `%git%` name, and still accepts a parent that 0.2.0 wrote without that.

## Failed and rejected attempts

JGit's configuration parser rejects a whole file at a syntax error, where Git checks the entries before it.

## Cost

The leader and the exporter read these two kinds of file. A `.gitmodules` has at most 8 MiB. URLs that only newer versions of Git reject are rejected
too; those rules were not run against such a version.

## Test

`ExportRejectedContentTest` compares 1,000 seeded files with `git fsck`. `WriteValidationTest` has the 400.
