# G6. An import garbles authors and messages in declared encodings

Found by an independent tester of the connectors (a model). Commits in ISO-2022-JP, cp932, cp1255 and other encodings were imported with other text
than `git log` shows.

## Cause

JGit tries UTF-8 before the declared charset, and hides an unknown name. The distribution's runtime lacked `jdk.charsets`. Java takes cp932, cp949,
cp950 and cp874 for IBM's code pages.

## Fix

`CommitEncoding` decodes strictly with the declared charset, under iconv's names. If that fails it accepts valid UTF-8, as `git log` then shows, and
otherwise stops and names the commit. The runtime has `jdk.charsets`.

## Cost

The runtime has one more module. Changesets that were already imported keep their text.

## Test

`CommitHeadersTest.decodesTheDeclaredEncoding` and `stopsAtTextThatItCannotDecode`. `ImportFailoverTest` imports ISO-2022-JP with the distribution, since
unit tests run on a full JDK.
