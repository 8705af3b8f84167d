<article>
  <version n="1" editor="ann" size="100">
    <citation key="kakehi07"/>
    <version n="2" editor="bob" size="180" status="retracted">
      <citation key="emoto12"/>
      <version n="3" editor="bob" size="90">
        <version n="4" editor="ann" size="140"><citation key="kakehi07"/></version>
      </version>
    </version>
  </version>
</article>
