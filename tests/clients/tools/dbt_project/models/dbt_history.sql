{{ config(materialized="incremental") }}
select * from dbt_readings
{% if is_incremental() %}
where read_at > (select max(read_at) from {{ this }})
{% endif %}
