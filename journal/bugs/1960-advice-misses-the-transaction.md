# 1960: Advice still misses a participant's transaction (open)

**Found by.** A model that wrote none of the code, when it attacked the fix of 1902 on a real Spring application with row security.

**How it shows.** Three sales commit, and none is debited. It showed once in each of three set-ups, and their controls were not run:

- Advice behind Spring's transactions sets the tenant, and the participant has no `@Transactional`.
- Advice opens a `TransactionTemplate`, and sets the tenant in it.
- A second proxy wraps the bean.

**Cause.** Probably the tenant is set outside the transaction that is prepared. Whether the fix of 1902 caused any of the three is not known.

**A fix.** None has been tried.

**Test.** None yet.
