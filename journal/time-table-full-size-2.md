# The second run at full size

## The question for separate machines

[The first run](time-table-full-size.md) lost its time to slow nodes, to repairs that they caused, and to changes of leader.
With those changed, and with standbys: does `hospital` at 105,000/s and 210,000/s stay within twice the floor on 60 million records, and what is the next limit? What do pauses, a killed leader, a lost node and a restart cost at that size?
One machine cannot answer that, since the slow machines and their network links are the subject.
