# 18. Another local user could overwrite a node's files, through the folder of marks

## How it showed

The outside review found it.

The user `nobody` made `/dev/shm/fermata-root` before the node started, with a link in it. The node overwrote the private file that the link named. Cutting the marks short then ended the node.

## Cause

`Marks` took the folder whoever owned it, and followed links. That user could also have forged the marks that prove a disk current.

## Fix

The folder is used only if it is no link, belongs to the node's user, is closed to all others, and cannot be replaced by them (`PrivateFolders.createOrVerify`).
Otherwise the node warns, and goes without marks. The files are opened without following links. The node's other temporary files have random names, and are private from the start.

## Test

`MarksTest`, of which four cases failed before the fix.

## Cost

A user who takes the folder's name still denies the node its marks. Each restart then counts as a reboot, which is safe but needs the other replicas.

## Review

A second reviewer started real nodes with a link to a private folder, a dangling link and a named pipe in the folder's place. Each warned and served, and nothing was written through a link.
