# Excluding and readmitting sinks

Questions for separate machines: do the changes below end the long times with one member? How much of the delay is the two-core hosts of voters and sinks? What gives way first at 128 surfaces?
