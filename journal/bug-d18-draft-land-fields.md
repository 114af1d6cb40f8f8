# D18. A land of a draft drops `message` and `author`

Found by an independent tester of the connectors (a model). The request got a 200, and main had the draft's own values.

## Cause

One parser reads both forms of a land, and rejected only `base` and `files` beside `draft`.

## Fix

It rejects these two as well.

## Cost

A client that sent them gets a 400.

## Test

`ChangeParserTest.rejectsADescriptionBesideADraft`.
