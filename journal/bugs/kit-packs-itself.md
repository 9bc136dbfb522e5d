# The test kit packed all of Fermata into a program

## How it showed

`TestClusterTest.aProgramMayDragInLibrariesThatNoWorkflowReaches` began to fail with "unpacks to more than 32 MiB or 10000 entries", after changes that touched neither the kit nor the loader.

## Cause

The kit packs the given classes with all that they use. A workflow that is written inside its test class uses that class, which uses the kit, which uses the whole product. New features took that past the limit on a JAR.

## Fix

Packing stops at the kit's own public classes. A higher limit would only have put the failure off.

## Test

That one, unchanged.
