# A large round integer became a float, and a decimal lost its scale

## How it showed

An outside review of the workers and clients, on real nodes found it. 25 times 10^21 less a fee of 21,000 was committed wrongly from both packages. `10.50` came back as 10.5.

## Cause

A node writes such an integer as `25e21`. The packages kept a float whenever it printed as the same value, which says nothing about its arithmetic or its scale.

## Fix

A whole number beyond 2^53 is an integer however it is spelt. Any other is a float only if that has the same digits and the same scale.

## Test

`test_generated_values_pass_through_the_client_and_the_service_unchanged` sends 300 seeded records through each client and each service, and the workflow compares what comes back. `test_languages.py` has the round integer.

## Cost

JSON does not say which Java type a number had. So a `double` beyond 2^53 is an integer too, and a `2.0` that Python has put into a tuple is a `Decimal` in TypeScript.
