# 891. The console cancels another team's purchase

**Who found it.** An outside review, in Chromium.

**How it showed.** `default` and `buying` both had a `po-6`. A link from `buying`'s list, opened in a new tab, showed `default`'s, and Cancel aborted that. Typing `buying` and pressing Tab left that name in the header while the page went on acting in `default`.
The hottest channel of another namespace linked to "No tuple matches".

**Cause.** The namespace was hidden state in the tab's storage, and one field both showed it and took the next one.

**Fix.** It is in the address, before the `#`. So every link inherits it with no code, and it is a constant for as long as the page is open: going to another loads the page anew.
A parameter after the `#` was the first idea. But then each link must carry it, and a request that is under way at a change would need to remember its own.

The header shows the name that the node reports, as text beside the field, and each confirmation repeats it. `/v1/activity` names the owner of another's channel.

**Test.** `TwoTeamsIT`. No browser test had a second namespace.

**Cost.** None.
