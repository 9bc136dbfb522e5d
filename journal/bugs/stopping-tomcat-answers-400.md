# A Spring service that was stopping refused a sound call for good

## How it showed

A tester of the connectors stopped the example with SIGTERM under load. About one stop in ten answered a keyed call with 400, which aborted an order or failed an invoice.

## Cause

If Tomcat's connector is paused just after a request's first line, it skips the headers, and then refuses the request because they are missing. A node takes 400 as final.

## Fix

The starter adds a valve that makes such a 400 a 503. At first it did so only on Spring Boot 4, since it named the class of that version's Tomcat factory. It now finds the factory's method by name.

## Test

`StarterTest.aCallThatCrossesAStopIsNotRefusedForGood`, which failed before the fix. `norIsItWithTheTomcatFactoryOfAnotherVersionOfSpringBoot` failed before the second.
The build has only Spring Boot 4, so that test has a stand-in for the factory. By hand, on Spring Boot 3.5.6, the call of the first test got 400 before and 503 after.

## Cost

None.
