# 1901. An interface hid what a participant's class declares

**Found by.** A model that wrote none of the code, on real processes.

**How it showed.** A `@Bean` method returned an interface. A named manager was ignored, and under `REQUIRES_NEW` vetoed sales were debited.

**Cause.** The starter read the type of the bean's definition.

**Fix.** It also reads the class of the bean that it is about to call. Making the beans early would have changed their order and scope.

**Test.** The rows `hidden` and `hiddenAlone` of `ManagersIT`.

**Cost.** Such a class's mistakes are refused before the yes, and not at the start.
