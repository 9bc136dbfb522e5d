# 4. Under a language with its own digits, a restart found no data

## How it showed

The outside review found it.

With `LANG=fa_IR.UTF-8`, every node came back from a clean restart with "its disk is empty". The files were there, under names such as `۰۰۰۰۰۰۰۰۰۰۰۱-7812….log`.

## Cause

The names of segments and states were formatted with `%d` in the default locale, and looked for with 0 to 9. The same default put other digits into messages, some of which are stored or answered.

## Fix

- Both names are formatted in the root locale. A search found no other stored name with a formatted number, and no use of the default charset, case rules or time zone.
- A node, a sandbox and the commands set the root locale and UTC first thing (`Environment`), which covers every message.
- A start renames files with other digits (`LocalizedNames`). The old version began afresh at each start, so a folder can hold several logs with the same numbers.
  The one written last counts, found by the files' times and the numbers of their batches. The others are set aside.

The Java client and the test kit run in their user's JVM, and leave its locale alone. Numbers in their messages for people follow that locale.

## Test

`LocalizedNamesTest`, and `HostileEnvironmentIT`, which restarts a cluster under Turkish case rules, Persian digits, ISO-8859-9 and the Chatham Islands' time. Both failed before the fix.

## Cost

The first start on such a folder reads its log twice. No format changes.

## Review

A second reviewer upgraded real nodes of the old build under `fa_IR`, at once and after a restart on the old build. It held. So did a folder with the files of three starts, read under `LANG=C`.
