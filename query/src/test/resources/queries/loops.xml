<r><p k="a&amp;b" t="3"><w>x y z</w><!--c--><w>1&lt;2</w></p><q/><p k="c" t="1">ab12 c3</p><p k="c" t="7"/></r>
