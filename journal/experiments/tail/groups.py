# group=MS: the period of the groups of starts, whatever the lanes' use. 0 is none.
sub('StartGroups', '!loop.isBusy()', 'Trace.value("group", loop.isBusy() ? 1 : 0) == 0',
    'AdmissionTimings.START_GROUP_MILLIS', 'Math.max(1, Trace.value("group", AdmissionTimings.START_GROUP_MILLIS))')
