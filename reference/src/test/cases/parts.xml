<parts xmlns="urn:parts" xmlns:p="urn:parts">
  <part kg="4" ok="1"><size>9</size></part>
  <part kg="" ok="false"><size>12 cm</size></part>
  <part kg="20" ok=""><p:size>100</p:size></part>
</parts>
