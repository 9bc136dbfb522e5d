# 1900. A participant's placeholders stayed unresolved

**Found by.** A model that wrote none of the code, on real processes.

**How it showed.** With `@Transactional(label = "${shop.office}")`, three sales were confirmed with no debit.

**Cause.** The starter read the annotation without the application's resolver.

**Fix.** It uses that resolver.

**Test.** The row `configured` of `ManagersIT`.

**Cost.** None.
