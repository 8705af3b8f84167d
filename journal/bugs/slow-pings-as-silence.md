# A holder that answered every ping was taken for lost

On 30 real machines with no fault, shuffles ran some tasks again, which cost up to a second. A reader gave a holder 300 ms, as two pings with deadlines of 150 ms, so that a pause of its own wouldn't count twice.
But a ping waits behind the rows on its connection. When each took 200 ms, both missed their deadlines, and the late answers were thrown away.

There is now one ping, and two waits for it. `SentFetchTest.aHolderWhosePingsTakeOverHalfOfThePatienceIsWaitedFor` covers it. No answer was wrong.
