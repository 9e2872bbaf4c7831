{{ config(materialized="table", grants={"select": ["dbt_analyst"]}) }}
select meter_id, time_bucket('1 day', read_at) as day, sum(kwh) as kwh
from dbt_readings
group by 1, 2
