# The test kit refused a second version in another package

## How it showed

`TestCluster.redeploy(v2.Shop.class)` after `TestCluster.of(v1.Shop.class)` failed with the advice to add `--replace`, which the kit does not have.

## Cause

The guard against takeovers applied to the kit's deploys too. Two packages are an obvious way to hold two versions in one test.

## Fix

The kit's deploy names all its types as replaced.

## Test

`TakeoverTest.aTestThatRedeploysMeansToWhateverThePackage`.

## Cost

A test does not warn that the real deploy will need `--replace`. That deploy says so itself.
