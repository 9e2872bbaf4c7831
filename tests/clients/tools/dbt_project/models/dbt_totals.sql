{{ config(materialized="view") }}
with dbt_daily as (select * from {{ ref("dbt_daily") }})
select meter_id, sum(kwh) as kwh from dbt_daily group by 1
