# An append-only audit file lost records

**Symptom.** With `chattr +a` on an audit file, every record after a torn line was dropped, and so every audited action got 503.

**Cause.** The node cut a torn line off before each write, and took the failure of that for a failure of the write.

**Fix.** If the file cannot be shortened, the node ends the torn line and goes on. Never cutting would be simpler, but one torn line stops `jq`, and in an ordinary file it need not stay.

**A worse case of the same kind** showed up while reading the code. A full file that cannot be renamed failed every write too. Each attempt first shifted the old files up by one, so after seven attempts only one of the seven was left.
A rotation now shifts only as far as the first unused name, and a file that cannot be rotated keeps growing.

**Tests.** The two cases of `AuditLogTest` that begin with `anAppendOnlyFile`.
