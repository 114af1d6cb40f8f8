# O16. A revoked token keeps working after one failed read of the key file

Found by a second independent tester of the operator's tools (a model). A node was out of descriptors when token-keys.json changed, and accepted the
revoked key until its restart.

## Cause

`ReloadingFile` recorded the file's version before it parsed it, so it never tried again. Certificates and node.toml use the same class.

## Fix

It records the version only after a success, and warns once for each version.

## Cost

An invalid file is parsed again at each check.

## Test

`ReloadingFileTest`.
