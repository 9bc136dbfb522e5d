# T9. `#believe-refusals` and `--allow-repeats` repeat calls

**The operator's choice.**

Both are off unless an operator writes them: the first in one service's URL, and the second in one `fermata migrate`. The first says that this service's word
"I did not read that request" can be believed. The second accepts, for the workflows that it names, the repeats that a migration is otherwise refused for. No fault and no default leads to either.
