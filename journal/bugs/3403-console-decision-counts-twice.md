# A decision from the console counted twice

## How it showed

An outside review of the console, in a browser, found it. After a lost response, the form said that a repeat counts only once. Sent from another node or a reopened form, it passed two approval steps.

## Cause

The message's id was random, and lived only in the open dialog.

## Fix

The id is a hash of the mailbox and the body, and the number of messages that the page has seen. If the workflow lists a message with that hash, the form uses its id, says so, and offers to send a new one.

## Test

`ApproversAndOperatorsIT.aDecisionThatIsEnteredAgainOnAFreshPageCountsOnceUnlessAnotherIsAskedFor`, in Chromium.

## Cost

A second equal decision takes one more click.

## Wrong guesses and what is left

The browser's storage would not do, since each node is another origin. A repeat still counts twice if 200 other messages came between, or if the first is still on its way while another message arrives.
