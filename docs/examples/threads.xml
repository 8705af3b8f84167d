<forum>
  <thread lang="en" title="Cuts">
    <post author="ann" score="120" date="2026-03-01">Where do we <b>cut</b>?
      <post author="bob" score="15" date="2026-03-02">Anywhere.
        <post author="ann" score="-3" date="2026-03-04">Even a chain?</post>
      </post>
      <post author="cy" score="40" date="2026-03-02" locked="yes">See the paper.
        <post author="cy" score="2" date="2026-04-10">The 2007 one.</post>
      </post>
    </post>
  </thread>
  <thread lang="de" title="Tiefe">
    <post author="bob" score="7" date="2026-05-20">Wie tief?</post>
  </thread>
</forum>
