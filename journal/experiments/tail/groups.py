# group=MS: the period of the groups of starts, whatever the lanes' use. 0 is none.
sub('StartGroups', '!loop.isBusy()', 'Trace.value("group", loop.isBusy() ? 1 : 0) == 0',
    'AdmissionTimings.START_GROUP_MILLIS', 'Math.max(1, Trace.value("group", AdmissionTimings.START_GROUP_MILLIS))')
# floor=N: the lowest concurrency limit.
sub('ConcurrencyLimit', 'Math.clamp(limit, floor,', 'Math.clamp(limit, Trace.value("floor", floor),')
# starts=N: that only for the class of starts. flows=N: only for the shares of flows.
sub('admission/Tenant', 'double room = priority.laneShare * limit.value();',
    'double room = priority.laneShare * Math.max(limit.value(), priority == Priority.START ? Trace.value("starts", 0) : 0);')
sub('ConcurrencyLimit', 'Math.max(limit, budgets.minLimit())', 'Math.max(limit, Trace.value("flows", budgets.minLimit()))')
